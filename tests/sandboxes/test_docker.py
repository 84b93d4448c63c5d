"""The driver against a stand-in for the engine. tests/sandboxes/real has podman itself."""

import threading
from contextlib import suppress

from rollbook.trainers.sandboxes.docker import Docker
from rollbook.trainers.sandboxes.protocol import Caller


def test_each_child_of_a_fork_keeps_its_tag_on_an_engine_that_rewrites_them_all(monkeypatch):
    tags, both = [], threading.Barrier(2)

    def podman(_, verb, *words, stdin=b""):
        if verb == "tag":
            before = [*tags]
            with suppress(threading.BrokenBarrierError):
                both.wait(0.2)  # It waits for the other, if the driver lets that in.
            tags[:] = [*before, words[-1]]
        return b""

    monkeypatch.setattr(Docker, "_run", podman)
    Docker("image").fork("saved", dict.fromkeys("ab", Caller("http://rollbook.invalid/r/a", "key")))
    assert sorted(tag.partition(":")[2] for tag in tags) == ["a", "b"]
