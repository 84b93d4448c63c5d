"""A cluster holds one run, and a second job cannot erase it by mistake."""

import pytest

from rollbook import RequestRejected, Rollbook


def client(scene):
    return Rollbook.from_dir(scene.cluster.dir)


def assert_refused(scene, **options):
    book = client(scene)
    before = book.timeline(), [each.rollout for each in book.rollouts()]
    with pytest.raises(RequestRejected, match="409 other_run"):
        book.resume(**options)
    assert (client(scene).timeline(), [each.rollout for each in book.rollouts()]) == before


def test_the_first_name_keeps_other_jobs_out_until_one_takes_over(own_scene):
    scene = own_scene
    client(scene).resume(run="first")
    assert_refused(scene, run="second")
    scene.agent().turn()
    name = scene.checkpoint().take().name
    client(scene).restore(name)
    scene.cluster.stop()
    scene.cluster.start()
    for options in {"run": "second"}, {"run": "second", "fresh": True}, {}:
        assert_refused(scene, **options)
    assert client(scene).resume(run="first").checkpoint.name == name
    assert client(scene).resume(run="second", take_over=True, fresh=True).source == "fresh"
    assert_refused(scene, run="first")


@pytest.mark.parametrize(("first", "second"), [("first-", "second-"), ("step-", ""), ("", "second-")])
def test_another_prefix_erases_no_work(own_scene, first, second):
    scene = own_scene
    client(scene).resume(prefix="unused-")
    client(scene).resume(prefix=first)
    scene.agent().turn()
    assert_refused(scene, prefix=second)
    scene.checkpoint().take()
    assert_refused(scene, prefix=second, fresh=True)
    if not second:
        assert_refused(scene, prefix=second)
    assert client(scene).resume(prefix=second, fresh=True, take_over=True).source == "fresh"


def test_a_run_that_began_with_no_prefix_may_resume_with_one(own_scene):
    client(own_scene).resume(fresh=True)
    own_scene.agent().turn()
    name = own_scene.checkpoint().take().name
    assert client(own_scene).resume(prefix="step-").checkpoint.name == name
