"""The Python client's samples, and following rollouts as they end."""

import asyncio
import gc
import json
import weakref
from itertools import islice
from urllib.request import Request, urlopen

import numpy as np
import pytest

from rollbook import AsyncRollbook, Rollbook, TimelineEnded
from rollbook.client import follow
from rollbook.client.cluster import Cluster
from rollbook.client.transport import PACKED
from rollbook.core.cluster.placement import shard_of
from rollbook.core.shard.state.lookup import PAGE_ROLLOUTS
from rollbook.server.control_api.sample_forms import CHOSEN_TOKENS, MOST_CHOSEN
from tests.support.samples import exactly, from_json
from tests.support.waiting import until


def finished(scene, count):
    agents = scene.agents(count)
    for n, agent in enumerate(agents):
        agent.tell("finish", last_call=agent.ask().id, metadata={"reward": n}).ok()
    return {agent.rollout for agent in agents}


def caught_up(scene, book):
    finished(scene, 1)
    return list(book.follow(wait=False))[-1].cursor


def test_samples_are_arrays_that_carry_their_weight_versions(scene):
    book, agent = Rollbook.from_dir(scene.cluster.dir), scene.agent()
    made = []
    for version in 7, "step-8":
        assert book.set_weights(version) == str(version)
        agent.turn()
        made.append(scene.upstream.generations[agent.messages[-2]["content"]])
    agent.ack_all()
    [sample] = book.samples(agent.rollout)
    assert [a.dtype for a in (sample.token_ids, sample.loss_mask, sample.logprobs)] == [
        np.int64,
        np.uint8,
        float,
    ]
    assert sample.token_ids[sample.loss_mask == 1].tolist() == made[0].token_ids + made[1].token_ids
    assert sample.logprobs[sample.loss_mask == 1].tolist() == made[0].logprobs + made[1].logprobs
    assert [span.weight_version for span in sample.spans] == ["7", "step-8"]
    ranges = [
        (each.version, sample.token_ids[each.start : each.end].tolist()) for each in sample.weight_versions
    ]
    assert ranges == [("7", made[0].token_ids), ("step-8", made[1].token_ids)]


def test_packed_samples_are_those_that_the_json_gives(scene):
    book, agent = Rollbook.from_dir(scene.cluster.dir), scene.agent(temperature=0.5)
    cursor = caught_up(scene, book)
    book.set_weights("first")
    agent.turn()
    clone = agent.snapshot()
    clone.messages[-1] = {"role": "user", "content": "Try another way."}
    book.set_weights("second")
    agent.delivered()
    used = agent.turn(), clone.turn(), agent.turn()
    book.finish(agent.rollout, used=used, metadata={"reward": 0.5, "note": "é\n"})
    checkpoint, path = scene.checkpoint().take().name, f"/v1/rollouts/{agent.rollout}/samples"

    expected = from_json(scene.cluster, path)
    assert {span.trained for sample in expected for span in sample.spans} == {True, False}
    assert expected[0].left_out and expected[0].spans[0].sampling["temperature"] == 0.5
    [ended] = book.follow(cursor, wait=False)
    assert ended.left_out == expected[0].left_out
    whole = book.all_samples(), book.all_samples(checkpoint=checkpoint)
    for found in ended.samples, book.samples(agent.rollout), *whole:
        assert exactly(each for each in found if each.rollout == agent.rollout) == exactly(expected)


@pytest.mark.parametrize(
    ("accept", "packed"),
    [(f"text/plain, {PACKED}", True), ("*/*", False), (PACKED[:-1] + "2", False), (f"{PACKED};q=0", False)],
)
def test_samples_are_packed_only_for_a_client_that_names_that_version(scene, accept, packed):
    cluster = Cluster.from_dir(scene.cluster.dir)
    headers = {"Authorization": f"Bearer {cluster.token}", "Accept": accept}
    (agent := scene.agent()).turn()
    with urlopen(
        Request(f"{cluster.urls[0]}/v1/rollouts/{agent.rollout}/samples", headers=headers)
    ) as answer:
        assert answer.headers["Content-Type"] == (PACKED if packed else "application/x-ndjson")


def test_a_rollouts_url_is_on_the_host_that_leads_its_shard(own_scene):
    book = Rollbook.from_dir(own_scene.cluster.dir)
    workers = {host.name: host.workers for host in book.hosts().hosts}
    chosen = {str(n): book.base_url(str(n)).partition("/r/")[0] for n in range(50)}

    def led_from_there():
        leaders = [workers.get(shard.leader, ()) for shard in book.status().shards]
        return all(url in leaders[shard_of(rollout, len(leaders))] for rollout, url in chosen.items())

    until(led_from_there, "each shard to be led at home")  # A host that starts late leads none at first.


def test_answers_that_stop_early_keep_the_feeds_order(scene, monkeypatch):
    monkeypatch.setattr(follow, "AT_ONCE", 4)
    book, read = Rollbook.from_dir(scene.cluster.dir), follow.Feed._read
    cursor = caught_up(scene, book)
    finished(scene, 20)
    monkeypatch.setattr(follow.Feed, "_read", lambda feed, via, endings: read(feed, via, endings[:2]))
    followed = [(each.cursor, each.samples[0].rollout) for each in book.follow(cursor, wait=False)]
    assert followed == [(each.cursor, each.rollout) for each in book.endings(cursor)]


async def test_a_waiting_follower_gets_a_rollout_that_ends_later(scene):
    cursor = caught_up(scene, Rollbook.from_dir(scene.cluster.dir))
    following = asyncio.ensure_future(anext(aiter(AsyncRollbook.from_dir(scene.cluster.dir).follow(cursor))))
    agent = scene.agent()
    unused, call = await asyncio.to_thread(lambda: (agent.delivered().id, agent.ask().id))
    assert not following.done()
    agent.tell("finish", last_call=call, metadata={"reward": 1}).ok()
    ended = await following
    assert (ended.rollout, ended.state, ended.metadata) == (agent.rollout, "finished", {"reward": 1})
    assert [sample.calls for sample in ended.samples] == [[call]]
    assert [(each.call, each.reason) for each in ended.left_out] == [(unused, "superseded")]


def test_a_backlog_of_several_pages_is_read_once(own_scene):
    book = Rollbook.from_dir(own_scene.cluster.dir)
    names = [f"r{n}" for n in range(7 * PAGE_ROLLOUTS)]  # There are six shards.
    for name in names:
        own_scene.cluster.post(f"/v1/rollouts/{name}/cancel").ok()
    assert sorted(each.rollout for each in book.follow(wait=False)) == sorted(names)


def test_a_follower_outlives_the_host_that_it_reads_from(own_scene):
    cluster = own_scene.cluster
    rollouts = finished(own_scene, 20)
    feed = Rollbook.from_dir(cluster.dir).follow()
    seen = list(islice(feed, 3))
    cluster.hosts[0].kill()
    rollouts |= finished(own_scene, 10)
    seen += islice(feed, 27)
    assert {each.rollout for each in seen} == rollouts
    assert all(len(each.samples) == 1 for each in seen)
    assert list(Rollbook.from_dir(cluster.dir).follow(seen[-1].cursor, wait=False)) == []


def test_a_restore_stops_a_follower_until_it_names_the_new_timeline(scene):
    book, checkpoint = Rollbook.from_dir(scene.cluster.dir), scene.checkpoint()
    saved = caught_up(scene, book)
    kept = finished(scene, 2)
    checkpoint.take()
    finished(scene, 2)
    feed = book.follow(saved)
    assert len(list(islice(feed, 4))) == 4
    timeline = book.restore(checkpoint.name)
    with pytest.raises(TimelineEnded, match=f"ask for timeline {timeline}"):
        next(feed)
    assert {each.rollout for each in book.follow(saved, timeline=timeline, wait=False)} == kept


def test_a_restore_stops_a_follower_that_has_no_cursor_yet(scene):
    book = Rollbook.from_dir(scene.cluster.dir)
    timeline = book.timeline()
    scene.checkpoint().take().restore().ok()
    with pytest.raises(TimelineEnded):
        next(book.follow(wait=False), None)
    assert book.timeline() == timeline


def test_each_loop_over_an_async_feed_goes_on_from_the_last(scene):
    book = AsyncRollbook.from_dir(scene.cluster.dir)
    feed, names = book.follow(scene.feed()[1], wait=False), finished(scene, 9)

    async def take(count):
        batch = []
        async for ended in feed:
            batch.append(ended.rollout)
            if len(batch) == count:
                break
            await asyncio.sleep(0)
        return batch

    async def side_by_side():
        first, second = await asyncio.gather(take(9), take(9))
        return first + second

    given = [name for step in (take(2), take(2), side_by_side(), take(1)) for name in asyncio.run(step)]
    assert sorted(given) == sorted(names)


def test_a_deleted_rollout_is_not_given_as_live(scene):
    [name] = finished(scene, 1)
    scene.cluster.request("DELETE", f"/v1/rollouts/{name}").ok()
    [chosen] = json.loads(scene.cluster.get(f"/v1/samples?rollouts={name}").body)["rollouts"]
    assert chosen["state"] == "deleted"
    assert scene.cluster.get(f"/v1/rollouts/{name}/samples").error == (404, "rollout_deleted")


def test_chosen_rollouts_come_in_order_with_what_is_known_of_each(scene):
    names = [*finished(scene, 8), "never-called"]
    answer = scene.cluster.get(f"/v1/samples?rollouts={','.join(names)}")
    *samples, end = map(json.loads, answer.body.splitlines())
    assert [sample["rollout"] for sample in samples] == names[:-1]
    states = [(each["rollout"], each["state"]) for each in end["rollouts"]]
    assert states == [(name, "finished") for name in names[:-1]] + [("never-called", "live")]
    assert scene.cluster.get("/v1/samples?rollouts=a,,b").error == (400, "invalid_rollout")
    longest = ",".join(f"{number:03}" + "%3A" * 197 for number in range(MOST_CHOSEN))
    end = json.loads(scene.cluster.get(f"/v1/samples?rollouts={longest}").body)
    assert len(end["rollouts"]) == MOST_CHOSEN
    too_many = ",".join(map(str, range(MOST_CHOSEN + 1)))
    assert scene.cluster.get(f"/v1/samples?rollouts={too_many}").error == (400, "invalid_request")


def test_rollouts_too_long_for_one_answer_are_followed_in_several(scene):
    book = Rollbook.from_dir(scene.cluster.dir)
    cursor, agents = caught_up(scene, book), scene.agents(3)
    for agent in agents:
        agent.messages[0]["content"] = "word " * (CHOSEN_TOKENS // 2)
        agent.tell("finish", last_call=agent.ask().id).ok()
    names = [agent.rollout for agent in agents]
    answer = scene.cluster.get(f"/v1/samples?rollouts={','.join(names)}")
    assert 1 <= len(json.loads(answer.body.splitlines()[-1])["rollouts"]) < 3
    followed = [
        (each.rollout, *(s.rollout for s in each.samples)) for each in book.follow(cursor, wait=False)
    ]
    assert sorted(followed) == sorted((name, name) for name in names)


async def test_samples_are_freed_with_no_help_from_the_cycle_collector(scene):
    await asyncio.to_thread(finished, scene, 3)
    feed = AsyncRollbook.from_dir(scene.cluster.dir).follow(wait=False)
    gc.disable()
    try:
        arrays = [weakref.ref(each.token_ids) async for ended in feed for each in ended.samples]
        assert arrays
        await asyncio.to_thread(until, lambda: all(array() is None for array in arrays), "them to be freed")
    finally:
        gc.enable()
