"""A run goes on before its ended rollouts have been loaded, and nobody is shown a part of them."""

import pytest

from rollbook import Rollbook, Unavailable
from rollbook.core.shard.state.summary import BLOCK_ROLLOUTS
from tests.archives.support import files, listing, moved, save
from tests.support.http import bearer, fetch
from tests.support.scene import Checkpoint
from tests.support.waiting import until


def test_live_rollouts_are_served_while_the_ended_ones_wait_for_a_damaged_pack(new_scene, tmp_path):
    old, location = new_scene(), tmp_path / "archive"
    ended = old.agents(3 * BLOCK_ROLLOUTS)  # One of the two shards has a whole block of them.
    for agent in ended:
        agent.tell("finish", last_call=agent.turn()).ok()
    live, owed = old.agents(2)
    last = live.turn()
    checkpoint = old.checkpoint()
    [exchange] = checkpoint.hold(owed)
    checkpoint.commit().ok()
    held = exchange.answer()
    save(checkpoint, location).ok()
    rows = listing(old.cluster, f"{checkpoint.path}/calls?include=reply,tokens")
    old.cluster.stop()

    pack = max(files(location, "data/*.pack"), key=lambda file: file.stat().st_size)
    sound = pack.read_bytes()
    pack.write_bytes(bytes(len(sound)))
    new = new_scene(hosts=3)
    answer = new.cluster.post(f"{checkpoint.path}/load", **{"from": str(location)}, whole=False).ok()
    assert answer["loading"]["parts"]
    arrived = Checkpoint(new, checkpoint.name)
    resumable = [row["rollout"] for row in listing(new.cluster, f"{arrived.path}/rollouts")]
    assert resumable == sorted([live.rollout, owed.rollout])
    arrived.restore().ok()

    live, owed = moved(live, new), moved(owed, new)
    assert live.link(later := live.turn()) == ("verified", last)
    assert owed.delivered().id == held.id
    assert {moved(agent, new).ask().error for agent in ended[::16]} == {(410, "rollout_ended")}
    until(lambda: pack.name in (arrived.show()["loading"]["problem"] or ""), "the damage to be named")
    for path in "/v1/calls", f"{arrived.path}/calls", f"{arrived.path}/samples":
        answer = fetch("GET", new.cluster.next_worker() + path, None, bearer(new.cluster.token))
        assert answer.error == (503, "still_loading")
    impatient = Rollbook.from_dir(new.cluster.dir)
    impatient.timeline()
    impatient._async._timeout_s = 1  # Each of its requests keeps the usual time.
    with pytest.raises(Unavailable, match="still being loaded"):
        impatient.endings()
    early = new.checkpoint().take()
    answer = fetch("GET", f"{new.cluster.next_worker()}{early.path}/calls", None, bearer(new.cluster.token))
    assert answer.error == (503, "still_loading")
    assert new.cluster.request("DELETE", arrived.path).error == (409, "still_loading")

    new.cluster.stop()
    pack.write_bytes(sound)
    new.cluster.start()
    until(lambda: not arrived.show()["loading"], "the load to end")
    assert len(Rollbook.from_dir(new.cluster.dir).endings()) == len(ended)
    assert listing(new.cluster, f"{arrived.path}/calls?include=reply,tokens") == rows
    for each in early, new.checkpoint().take():
        following = listing(new.cluster, f"{each.path}/calls")
        assert {row["id"] for row in following} == {row["id"] for row in rows} | {later}
