"""Several ranks read the endings, and change in number after a restore or a load."""

import json
from hashlib import blake2b
from itertools import islice

import pytest

from rollbook import RequestRejected, Rollbook, Unavailable
from rollbook.client import follow
from rollbook.core.cluster.placement import shard_of
from tests.archives.support import checkpoint, client, rollbook


def end(book, prefix, groups=12):
    names = {f"{prefix}{group}.{member}" for group in range(groups) for member in range(3)}
    for name in names:
        book.cancel(name)
    return names


def read(book, cursors, counts=None):
    """Moves each cursor on, by all that its rank has or by its count, and gives those rollouts."""
    names, world = [], len(cursors)
    for rank, count in enumerate(counts or [None] * world):
        for each in islice(
            book.follow(cursors[rank], part=(rank, world), group_until=".", wait=False), count
        ):
            digest = blake2b(each.rollout.split(".")[0].encode(), digest_size=8).digest()
            assert int.from_bytes(digest, "big") % world == rank
            names.append(each.rollout)
            cursors[rank] = each.cursor
    assert len(set(names)) == len(names)
    return set(names)


def refusal(ask, *arguments, **options):
    with pytest.raises(RequestRejected) as error:
        ask(*arguments, **options)
    return error.value.code


def test_ranks_change_in_number_across_a_restore_and_two_loads(new_scene, tmp_path):
    first, second, archive = new_scene(hosts=3), new_scene(hosts=1), tmp_path / "archive"
    book, cursors = client(first), [None] * 3
    unread = end(book, "a")
    unread -= read(book, cursors, (5, 0, None))
    for wrong in cursors[:2], cursors[::-1], [*cursors, None], []:
        assert refusal(book.repartition, wrong, 2) == "invalid_cursor"
    for part, until in ((1, 3), "."), ((0, 3), None), (None, "."):
        assert refusal(book.endings, cursors[0], part=part, group_until=until) == "invalid_cursor"
    for part, until in ((3, 3), None), ((-1, 3), None), ((0, 1025), None), ((0, 2), "::"):
        assert refusal(book.endings, part=part, group_until=until) == "invalid_request"
    assert refusal(client(second).repartition, cursors, 2) == "invalid_cursor"
    checkpoint(book, "uneven")
    end(book, "undone")
    book.restore("uneven")
    stale, cursors = cursors, book.repartition(cursors, 4, group_until=".")
    assert read(book, list(cursors)) == unread
    unread -= read(book, cursors, (1, None, 0, 2))

    book.delete_rollout(gone := min(unread))
    unread.remove(gone)
    for name, scene, world in ("one", second, 2), ("two", first, 5):
        checkpoint(book, name)
        book.save(name, archive)
        book = client(scene)
        book.load(name, archive)
        if name == "one":  # A loaded checkpoint that is saved again still fits its cursors.
            book.save(name, again := tmp_path / "again")
            book.delete_checkpoint(name)
            book.load(name, again)
        book.restore(name)
        assert refusal(book.endings, cursors[0], part=(0, len(cursors)), group_until=".") == "invalid_cursor"
        cursors = book.repartition(cursors, world, group_until=".")
        unread |= end(book, name, 2)
        assert read(book, list(cursors)) == unread
        unread -= read(book, cursors, [3] * world)
    assert refusal(book.repartition, stale, 2) == "invalid_cursor"

    at = "--dir", first.cluster.dir
    [only] = rollbook("rollout", "repartition", *cursors, "--world", 1, *at).split()
    lines = rollbook("rollout", "endings", "--cursor", only, "--json", *at).splitlines()
    assert sorted(json.loads(line)["rollout"] for line in lines) == sorted(unread)
    assert len(rollbook("rollout", "repartition", "null", "null", "--world", 3, *at).split()) == 3


def test_the_feed_goes_on_past_dead_shards_and_misses_nothing_later(new_scene, monkeypatch):
    monkeypatch.setattr(follow, "ABREAST", 1)
    cluster = new_scene(hosts=5).cluster
    shards = Rollbook.from_dir(cluster.dir).status().shards
    lost = [host for host in cluster.hosts if host.name in shards[-1].copies]
    left = [host for host in cluster.hosts if host not in lost]
    book = Rollbook(left[0].workers, cluster.token)
    names = end(book, "a", 20)
    copies = {name: set(shards[shard_of(name, len(shards))].copies) for name in names}
    sound = {name for name in names if copies[name] >= {host.name for host in left}}
    dead = {name for name in names if copies[name] == {host.name for host in lost}}

    feed = book.follow()
    seen = [next(feed)]  # The others have been listed, and their samples are still to be read.
    assert sound and dead - {seen[0].rollout}
    for host in lost:
        host.freeze()
    while not sound <= {each.rollout for each in seen}:
        seen.append(next(feed))
    hasty, meanwhile = Rollbook(left[0].workers, cluster.token, timeout_s=3), []
    with pytest.raises(Unavailable, match="would lack"):
        meanwhile.extend(hasty.follow(seen[-1].cursor, wait=False))
    assert not dead & {each.rollout for each in (*seen[1:], *meanwhile)}
    with pytest.raises(Unavailable, match="would lack"):
        hasty.endings()
    last = json.loads(cluster.get("/v1/endings", at=left[0].workers[0]).body.splitlines()[-1])
    assert last["more"] and last["unanswered"]

    for host in lost:
        host.thaw()
    later = book.endings(seen[-1].cursor), islice(feed, len(names) - len(seen))
    for rest in later:
        assert sorted(each.rollout for each in (*seen, *rest)) == sorted(names)
