"""A trainer's slip gets an error or the right answer, and never passes in silence."""

import copy
import json
import pickle

import pytest

from rollbook import RequestRejected, Rollbook


@pytest.fixture
def book(scene):
    return Rollbook.from_dir(scene.cluster.dir)


def test_a_pause_stores_its_snapshot_ids(scene, book):
    kept, lacking = (agent.rollout for agent in scene.agents(2) if agent.turn())
    with book.checkpoint(scene.checkpoint().name, metadata={"step": 1}) as attempt:
        attempt.snapshots = {kept: "snap-1", lacking: "half done"}
        attempt.without = [lacking]
    found = book.get_checkpoint(attempt.name)
    assert (found.snapshots, found.metadata) == ({kept: "snap-1"}, {"step": 1})


@pytest.mark.parametrize("block", ["checkpoint", "rolling"])
def test_a_mistyped_attribute_of_a_block_aborts_it(scene, book, block):
    checkpoint = scene.checkpoint()
    with (
        pytest.raises(AttributeError, match="snapshot_ids"),
        getattr(book, block)(checkpoint.name) as attempt,
    ):
        attempt.snapshot_ids = {"r": "snap-1"}
    assert checkpoint.show()["state"] == "aborted"


@pytest.mark.parametrize("block", ["checkpoint", "rolling"])
def test_a_block_that_is_never_entered_stops_the_next(scene, book, block):
    with pytest.warns(RuntimeWarning, match="'forgotten' was never taken"):
        getattr(book, block)("forgotten")
    with pytest.raises(RuntimeError, match="'forgotten' was never taken"):
        getattr(book, block)("next")
    with book.checkpoint(scene.checkpoint().name) as attempt:
        pass
    assert attempt.committed.state == "committed"


def test_without_takes_no_id_that_nobody_has_used(scene, book):
    called, ended, started, launched = scene.agents(4)
    called.turn()
    book.finish(ended.rollout, last_call=ended.turn())
    book.start(started.rollout)
    book.base_url(launched.rollout)
    known, name = [each.rollout for each in (called, ended, started, launched)], scene.checkpoint().name
    book.prepare(name)
    with pytest.raises(RequestRejected, match=r"no rollout mistyped\. .*404 unknown_rollout"):
        book.commit(name, without=[*known, "mistyped"])
    assert book.get_checkpoint(name).state == "prepared"
    assert book.commit(name, without=known).counts.without == 3


def test_a_mistyped_id_cannot_be_finished(scene, book):
    typo, launched, keyed = (agent.rollout for agent in scene.agents(3))
    for _ in range(2):
        with pytest.raises(RequestRejected, match="404 unknown_rollout"):
            book.finish(typo, last_call=None, metadata={"reward": 1})
    assert typo not in {each.rollout for each in book.rollouts()}
    book.key(launched)
    assert book.finish(launched, last_call=None).state == "finished"
    key = Rollbook.from_dir(scene.cluster.dir).key(keyed)
    assert book.finish(keyed, last_call=None, key=key).state == "finished"


def test_only_a_rollout_that_exists_has_samples(scene, book):
    (gone := scene.agent()).turn()
    book.cancel(gone.rollout)
    book.delete_rollout(gone.rollout)
    book.start(idle := scene.agent().rollout)
    assert book.samples(idle) == []
    for rollout, code in ("mistyped", "unknown_rollout"), (gone.rollout, "rollout_deleted"):
        with pytest.raises(RequestRejected, match=f"404 {code}"):
            book.samples(rollout)


@pytest.mark.parametrize("steps", [(9, 10), ("step-9", "step-10")])
def test_versions_are_ordered_by_their_numbers(scene, book, steps):
    agent, answers, checkpoints = scene.agent(), [], []
    for step in steps:
        answers.append(book.set_weights(step))
        call = agent.turn()
        checkpoints.append(book.get_checkpoint(scene.checkpoint().take().name).weight_version)
    book.finish(agent.rollout, last_call=call, metadata={"oldest": min(answers)})
    samples, rows = book.samples(agent.rollout), list(book.calls(agent.rollout, tokens=True))
    spans = [span.weight_version for sample in pickle.loads(pickle.dumps(samples)) for span in sample.spans]
    ranges = [each.version for sample in samples for each in sample.weight_versions]
    texts = [str(step) for step in steps]
    for versions in answers, checkpoints, spans, copy.deepcopy(ranges), [row.weight_version for row in rows]:
        assert [min(versions), max(versions)] == sorted(set(versions)) == texts
    assert (json.loads(json.dumps(answers)), samples[0].metadata) == (texts, {"oldest": texts[0]})
