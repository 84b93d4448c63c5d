"""Some rollouts go back to a checkpoint while the others go on."""

import json
import re
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from rollbook import AsyncRollbook, RequestRejected, Rollbook, TimelineEnded, Unavailable
from rollbook.client.transport import Transport
from tests.support.cluster import CONTROL_STORES, ROLLBOOK, running_cluster
from tests.support.http import bearer, fetch
from tests.support.scene import LONG_REPLY, Agent, Scene

DISCARDED, LIFE_ENDED, REPLACED = (410, "discarded_history"), (410, "life_ended"), (410, "agent_replaced")


@pytest.fixture
def book(scene):
    return Rollbook.from_dir(scene.cluster.dir)


def delivered(*calls):
    return dict.fromkeys(calls, "delivered")


def rewind(book, agent, checkpoint, life=1, **options):
    (answer,) = book.rewind({agent.rollout: life}, to=checkpoint.name, **options)
    return answer


def request(book, agent, checkpoint, life=1):
    rollouts, epoch = [{"rollout": agent.rollout, "life": life}], checkpoint.show()["epoch"]
    return {"timeline": book.timeline(), "epoch": epoch, "request_id": "id", "rollouts": rollouts}


def ask_once(checkpoint, body):
    cluster = checkpoint.cluster
    return fetch("POST", f"{cluster.next_worker()}{checkpoint.path}/rewind", body, bearer(cluster.token))


def state(answer):
    (only,) = answer.ok()["rollouts"]
    return only["state"], only["life"]


def trained(book, agent):
    return [span.call for sample in book.samples(agent.rollout) for span in sample.spans if span.trained]


# The answers


@pytest.mark.parametrize("control", CONTROL_STORES)
def test_a_resumed_sandbox_is_not_trained_on_the_turns_that_it_lost(scene, book):
    (dead, beside), checkpoint = scene.agents(2), scene.checkpoint()
    first, others = dead.turn(), [beside.turn()]
    [exchange] = checkpoint.hold(dead)
    agent = dead.snapshot()
    checkpoint.commit().ok()
    held, lost = dead.take(exchange.answer()), dead.turn()
    others.append(beside.turn())
    book.set_weights("newer")
    feed = scene.feed()

    answer = rewind(book, dead, checkpoint)
    assert (answer.state, answer.life) == ("rewound", 2)
    assert agent.fates() == {first: "delivered", held: "owed"} and dead.ask().error == DISCARDED
    assert book.explain(lost).fate == "discarded" and book.tree(agent.rollout).life == 2
    assert beside.fates() == delivered(*others) and beside.link(beside.turn()) == ("verified", others[-1])
    assert scene.feed() == feed and scene.cluster.status()["timeline"] == book.timeline()
    assert scene.cluster.get("/v1/weights").ok()["version"] == "newer"

    assert agent.turn(headers=bearer(answer.key)) == held
    last = agent.turn(headers=bearer(answer.key))
    assert book.finish(agent.rollout, last_call=last, life=2).unproven == 0
    assert trained(book, agent) == [first, held, last]


def test_each_rollout_gets_its_own_answer(scene, book):
    finished, deleted, failed, ahead, sound, late, unseen = agents = scene.agents(7)
    calls, checkpoint = [agent.turn() for agent in agents[:5]], scene.checkpoint()
    checkpoint.prepare().ok()
    checkpoint.commit(without=[failed.rollout, ahead.rollout]).ok()
    late.turn()
    book.finish(finished.rollout, last_call=calls[0])
    book.cancel(deleted.rollout)
    book.delete_rollout(deleted.rollout)

    lives = {agent.rollout: 2 if agent in (ahead, deleted) else 1 for agent in agents}
    answers = book.rewind(lives, to=checkpoint.name)
    assert [each.rollout for each in answers] == [*lives]
    assert [(each.state, each.life, bool(each.key)) for each in answers] == [
        *[("ended", 1, False)] * 2,
        ("no_snapshot", 1, False),
        ("stale", 1, False),
        ("rewound", 2, True),
        *[("restarted", 2, True)] * 2,
    ]
    assert trained(book, finished) == calls[:1] and failed.fates() == delivered(calls[2])
    assert late.fates() == {} and late.ask().error == DISCARDED
    listed = scene.checkpoint().take().rollouts()
    assert [listed[agent.rollout][0] for agent in (sound, late, unseen)] == [calls[4], None, None]


def test_a_late_copy_changes_nothing(scene, book):
    agent, checkpoint = scene.agent(), scene.checkpoint().take()
    body, early = request(book, agent, checkpoint), request(book, agent, checkpoint, life=2)
    assert state(ask_once(checkpoint, early)) == ("stale", 1)
    answer, call = ask_once(checkpoint, body).ok(), agent.turn()
    assert ask_once(checkpoint, body).ok() == answer
    for other in early, body | {"request_id": "another"}:
        assert state(ask_once(checkpoint, other)) == ("stale", 2)
    assert agent.fates() == delivered(call)
    rewind(book, agent, checkpoint, life=2)
    assert state(ask_once(checkpoint, body)) == ("stale", 3)


def test_only_a_committed_checkpoint_of_this_timeline_or_its_base_will_do(scene, book):
    agent = scene.agent()
    first = agent.turn()
    older, base, abandoned = (scene.checkpoint().take() for _ in range(3))
    rewind(book, agent, base)
    timeline = base.restore().ok()["timeline"]
    with pytest.raises(TimelineEnded):
        rewind(book, agent, base)
    book.enter_timeline(timeline)
    deleted, aborted = scene.checkpoint().take(), scene.checkpoint()
    book.delete_checkpoint(deleted.name)
    epoch = aborted.prepare().ok()["epoch"]
    aborted.abort().ok()
    later = agent.turn()
    for each in older, abandoned, deleted, aborted, scene.checkpoint():
        assert rewind(book, agent, each).state == "no_checkpoint"
    assert rewind(book, agent, aborted.take(), epoch=epoch).state == "no_checkpoint"
    assert agent.fates() == delivered(first, later)
    assert rewind(book, agent, base).life == 2 and agent.fates() == delivered(first)


def test_a_request_that_is_not_whole_is_refused_and_changes_nothing(scene, book):
    agent, checkpoint = scene.agent(), scene.checkpoint().take()
    call, body = agent.turn(), request(book, agent, checkpoint)
    (own,) = body["rollouts"]
    many = [{"rollout": f"many-{number}", "life": 1} for number in range(1000)]
    others = [own], many, [{"rollout": "b"}], [{"rollout": "b", "life": 0}], [{"rollout": "a b", "life": 1}]
    bad = [{name: value for name, value in body.items() if name != missing} for missing in body]
    for each in *bad, body | {"old_keys": "keep"}, *(body | {"rollouts": [own, *more]} for more in others):
        assert ask_once(checkpoint, each).error[0] == 400
    assert agent.fates() == delivered(call)


# The life that has ended


def test_an_open_call_is_told_that_its_life_has_ended(scene, book):
    agent, checkpoint = scene.agent(), scene.checkpoint().take()
    exchange = agent.generating()
    rewind(book, agent, checkpoint)
    assert exchange.answer().error == LIFE_ENDED
    scene.cluster.wait_for_calls("generating", 0)
    assert agent.fates() == {}


def test_a_send_to_a_dead_sandbox_settles_first_and_leaves_no_doubt(scene, book):
    agent, checkpoint = scene.agent(), scene.checkpoint().take()
    exchange, _ = agent.being_sent()
    exchange.vanish_while_reading()
    assert rewind(book, agent, checkpoint).state == "restarted"
    later = scene.checkpoint().take()
    assert agent.fates() == later.kinds() == {}
    assert agent.rollout not in {each.rollout for each in book.checkpoint_unconfirmed(later.name)}


def test_a_reply_that_is_still_being_read_puts_it_off(scene, book):
    agent, checkpoint = scene.agent(), scene.checkpoint().take()
    exchange, call = agent.being_sent()
    with ThreadPoolExecutor() as threads:
        asking = threads.submit(ask_once, checkpoint, body := request(book, agent, checkpoint))
        while wait([asking], timeout=1).not_done:
            exchange.read_what_has_come()
    assert asking.result().error == (503, "sending") and agent.fates() == {call: "open"}
    exchange.reset()
    assert state(ask_once(checkpoint, body)) == ("restarted", 2)


def test_a_discarded_reply_is_refused_by_its_id_and_by_its_tokens(scene, book):
    agent, checkpoint = scene.agent(), scene.checkpoint().take()

    def ask(path, **body):
        url = f"{scene.cluster.next_worker()}/r/{agent.rollout}/v1/{path}"
        return fetch("POST", url, {"model": "stub", **body}, bearer(scene.cluster.token))

    response, prompt = ask("responses", input="Hello").id, [*range(1000, 1020)]
    (choice,) = ask("completions", prompt=prompt, return_token_ids=True).ok()["choices"]
    rewind(book, agent, checkpoint)
    assert ask("responses", input="Go on.", previous_response_id=response).error == DISCARDED
    assert ask("completions", prompt=[*prompt, *choice["token_ids"], 1000]).error == DISCARDED
    assert agent.ask({"Rollbook-Parent": response}).error == DISCARDED


def test_earlier_keys_are_refused_and_the_token_is_not(scene, book):
    agent, checkpoint = scene.agent(), scene.checkpoint().take()
    old = [book.key(agent.rollout), rewind(book, agent, checkpoint).key]
    new = rewind(book, agent, checkpoint, life=2).key
    for key in new, book.key(agent.rollout, life=3), scene.cluster.token:
        assert [agent.ask(bearer(each)).error for each in old] == [REPLACED] * 2
        agent.turn(headers=bearer(key))


def test_a_memory_image_goes_on_with_its_old_key(scene, book):
    dead = scene.agent()
    key = bearer(book.key(dead.rollout))
    first, checkpoint, agent = dead.turn(headers=key), scene.checkpoint().take(), dead.snapshot()
    dead.turn(headers=key)
    rewind(book, dead, checkpoint, old_keys="serve")
    assert dead.ask(key).error == DISCARDED
    second, unread = agent.turn(headers=key), agent.turn(headers=key)
    agent.messages = [{"role": "user", "content": "Here is a summary. Go on."}]
    last = agent.turn(headers=key)
    book.finish(agent.rollout, last_call=last, one_agent=True, life=2)
    assert trained(book, agent) == [first, second, last] and unread in agent.fates()


def test_old_keys_that_are_served_give_way_to_the_new_one(scene, book):
    agent, checkpoint = scene.agent(), scene.checkpoint().take()
    old, new = book.key(agent.rollout), rewind(book, agent, checkpoint, old_keys="serve").key
    for key in old, new:
        agent.turn(headers=bearer(key))
    assert agent.ask(bearer(old)).error == REPLACED


def test_the_dead_nodes_harness_cannot_speak_for_the_new_life(scene, book):
    agent = scene.agent()
    first, checkpoint = agent.turn(), scene.checkpoint().take()
    rewind(book, agent, checkpoint)
    for verb, fields in {"ack": {"call": first}, "abandon": {}, "cancel": {}, "finish": {}}.items():
        assert agent.tell(verb, **fields).error == agent.tell(verb, **fields, life=3).error == LIFE_ENDED
    with pytest.raises(RequestRejected, match="is in life 2"):
        book.finish(agent.rollout, last_call=first)
    assert book.ack(agent.rollout, first, life=2).state == book.abandon(agent.rollout, life=2).state == "live"
    assert book.cancel(agent.rollout, life=2).state == "cancelled"


def test_a_receipt_counts_only_in_the_life_that_sent_its_reply(scene, book):
    agent, checkpoint, asking = (
        scene.agent(stub=LONG_REPLY),
        scene.checkpoint(),
        {"Rollbook-Receipts": "none"},
    )
    exchange = agent.generating(asking)
    checkpoint.prepare().ok()
    agent.let_generate()
    scene.cluster.wait_for_calls("held", 1)
    checkpoint.commit().ok()

    def fate_after(receipt):
        headers = bearer(scene.cluster.token) | {"Rollbook-Receipts": receipt}
        url = f"{scene.cluster.next_worker()}/r/{agent.rollout}/v1/receipts"
        assert fetch("POST", url, b"", headers).status == 204
        return agent.fates()[held.id]

    held = exchange.answer()
    rewind(book, agent, checkpoint)
    replay = agent.send(asking, narrow=True)
    receipt = re.search(r"Rollbook-Receipt: (\S+)", replay.read_what_has_come().decode())[1]
    replay.reset()
    scene.cluster.wait_for_calls("sending", 0)
    assert [fate_after(held.headers["Rollbook-Receipt"]), fate_after(receipt)] == ["owed", "delivered"]


# Pauses, rolls, restores and archives


def test_it_waits_for_a_pause_to_end(scene, book):
    agent, checkpoint, pause = scene.agent(), scene.checkpoint().take(), scene.checkpoint()
    lost, body = agent.turn(), request(book, agent, checkpoint)
    pause.prepare().ok()
    assert ask_once(checkpoint, body).error == (503, "checkpoint_open")
    pause.commit().ok()
    assert state(ask_once(checkpoint, body)) == ("restarted", 2)
    assert pause.kinds() == delivered(lost) and agent.fates() == {}


def test_in_a_roll_a_cut_stands_and_a_hold_lapses(scene, book):
    cut, held = agents = scene.agents(2)
    first, checkpoint, roll = (
        [agent.turn() for agent in agents],
        scene.checkpoint().take(),
        scene.checkpoint(),
    )
    resumed, lost = [agent.snapshot() for agent in agents], [agent.turn() for agent in agents]
    book.open(roll.name)
    holds = book.hold(roll.name, [cut.rollout, held.rollout])
    assert book.release(roll.name, holds[:1])[0].state == "cut"
    assert ask_once(roll, request(book, cut, roll)).error == (503, "checkpoint_open")
    assert [rewind(book, agent, checkpoint).state for agent in agents] == ["rewound"] * 2
    assert book.release(roll.name, holds[1:])[0].state == "lapsed"
    assert {each.rollout for each in book.uncut(roll.name)} & scene.rollouts == {held.rollout}
    new = [agent.turn() for agent in resumed]
    (again,) = book.hold(roll.name, [held.rollout])
    assert again.life == 2 and book.release(roll.name, [again])[0].state == "cut"
    book.commit(roll.name, without=[each.rollout for each in book.uncut(roll.name)])
    assert roll.kinds() == delivered(*first, lost[0], new[1])
    assert scene.checkpoint().take().kinds() == delivered(*first, *new)
    assert rewind(book, cut, roll, life=2).state == "rewound" and cut.fates() == delivered(first[0], lost[0])


def test_checkpoints_on_both_sides_restore_exactly_what_they_hold(scene, book, tmp_path):
    dead = scene.agent()
    first, target, agent = dead.turn(), scene.checkpoint().take(), dead.snapshot()
    book.ack(dead.rollout, lost := dead.turn())
    earlier = scene.checkpoint().take()
    (archive := tmp_path / "archive").mkdir()
    book.save(earlier.name, archive)
    samples = scene.cluster.get(f"{earlier.path}/samples")
    rewind(book, dead, target)
    book.delete_checkpoint(target.name)
    new, later = agent.turn(), scene.checkpoint().take()
    book.save(later.name, archive)
    assert lost.encode() in samples.body == scene.cluster.get(f"{earlier.path}/samples").body
    sides = (earlier, lost, dead, agent), (later, new, agent, dead)

    for checkpoint, second, right, wrong in sides:
        book.restore(checkpoint.name)
        assert checkpoint.kinds() == right.fates() == delivered(first, second)
        assert wrong.ask().error == DISCARDED and right.link(right.delivered().id) == ("verified", second)

    with running_cluster(tmp_path / "other", hosts=1, workers=1, upstreams=[scene.upstream.url]) as cluster:
        moved, other = Agent(Scene(cluster, scene.upstream), dead.rollout, {}), Rollbook.from_dir(cluster.dir)
        for checkpoint, second, right, wrong in reversed(sides):
            other.load(checkpoint.name, archive)
            other.restore(checkpoint.name)
            moved.messages = right.messages
            moved.turn()
            assert rewind(other, moved, checkpoint).life == 2 and moved.fates() == delivered(first, second)
            moved.messages = wrong.messages
            assert moved.ask().error == DISCARDED


def test_until_its_next_call_its_old_snapshot_serves_for_later_checkpoints(scene, book):
    agent, checkpoint = scene.agent(), scene.checkpoint()
    first, [exchange] = agent.turn(), checkpoint.hold(agent)
    checkpoint.commit().ok()
    held = exchange.answer().id
    rewind(book, agent, checkpoint)
    later = scene.checkpoint().take()
    assert later.kinds() == delivered(first)
    book.restore(later.name)
    last = agent.turn(headers=bearer(book.key(agent.rollout)))
    book.finish(agent.rollout, last_call=last)
    assert last != held and trained(book, agent) == [first, last]


def test_it_outlasts_a_host_that_dies_midway_and_then_a_restart(own_scene):
    cluster, agents = own_scene.cluster, own_scene.agents(20)
    book = Rollbook(cluster.hosts[1].workers, cluster.token)
    first, checkpoint = [agent.turn() for agent in agents], own_scene.checkpoint().take()
    keys = [bearer(book.key(agent.rollout)) for agent in agents]
    for agent, key in zip(agents, keys, strict=True):
        agent.turn(headers=key)
    cluster.hosts[0].freeze()
    (killer := threading.Timer(0.15, cluster.hosts[0].kill)).start()
    lives = dict.fromkeys(own_scene.rollouts, 1)
    answers = book.rewind(lives, to=checkpoint.name, request_id="once")
    killer.join()
    assert {(each.state, each.life) for each in answers} == {("rewound", 2)}
    cluster.stop()
    cluster.start()
    for agent, call, key in zip(agents, first, keys, strict=True):
        assert agent.fates() == delivered(call) and agent.ask(key).error == REPLACED
    assert book.rewind(lives, to=checkpoint.name, request_id="once") == answers


# The clients and the command


async def test_the_client_takes_more_rollouts_than_fit_in_a_request(own_scene):
    book, checkpoint = AsyncRollbook.from_dir(own_scene.cluster.dir), own_scene.checkpoint().take()
    lives = {f"many-{number}": 1 for number in range(1500)}
    answers = await book.rewind(lives, to=checkpoint.name)
    assert [(each.rollout, each.life) for each in answers] == [(rollout, 2) for rollout in lives]
    with pytest.raises(TypeError, match="with the life"):
        await book.rewind(["task"], to=checkpoint.name)


def test_a_client_that_missed_the_answer_gets_it_by_calling_again(scene, book, monkeypatch):
    agent, checkpoint, send = scene.agent(), scene.checkpoint().take(), Transport.request

    async def losing_answers(transport, method, *rest):
        answer = await send(transport, method, *rest)
        if method == "POST":
            raise Unavailable("The answer was lost.")
        return answer

    with monkeypatch.context() as patch, pytest.raises(Unavailable):
        patch.setattr(Transport, "request", losing_answers)
        rewind(book, agent, checkpoint)
    assert book.tree(agent.rollout).life == 2
    assert [rewind(book, agent, checkpoint).state for _ in range(2)] == ["restarted", "stale"]


def test_the_command_prints_each_state_life_and_key(scene):
    (one, two), checkpoint = scene.agents(2), scene.checkpoint().take()

    def run(*arguments, stdin=""):
        command = [ROLLBOOK, "checkpoint", "rewind", checkpoint.name, *arguments, "--dir", scene.cluster.dir]
        done = subprocess.run(command, input=stdin, capture_output=True, text=True)
        return done.returncode, done.stdout.splitlines()

    code, (line,) = done = run(one.rollout, "--request-id", "once")
    *fields, key = line.split("\t")
    assert (code, fields) == (0, [one.rollout, "restarted", "2"]) and one.ask(bearer(key)).ok()
    assert run(one.rollout, "--request-id", "once") == done
    code, lines = run("-", "--json", "--old-keys", "serve", stdin=f"{one.rollout}=2\n{two.rollout}=2\n")
    assert (code, [json.loads(each)["state"] for each in lines]) == (3, ["restarted", "stale"])
    assert one.ask(bearer(key)).ok()
    assert run(f"{two.rollout}=x") == run(two.rollout, two.rollout) == (2, [])
