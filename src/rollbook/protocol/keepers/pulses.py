"""One heartbeat for all the shards that two keepers share, so that a quiet shard costs next to nothing.

A pulse says only that a leader and its follower are both still there, in the same term and boot. Whatever
else either has to say goes in an `Append`. See journal/many-shards.md.
"""

from collections.abc import Callable
from functools import partial

from rollbook.protocol import timing
from rollbook.protocol.messages import Beat, Pulse, Pulsed
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import Expected, running_loop

Peer = tuple[str, int]
"""The name that a host's keepers are reached at, and which of them it is."""
_Due = list[tuple[Beat, Callable[[bool], None]]]


class Pulses:
    def __init__(self, process: Process) -> None:
        self._process = process
        self._due: dict[Peer, _Due] = {}

    def add(self, peer: Peer, beat: Beat, then: Callable[[bool], None]) -> None:
        """It leaves at the end of this turn. `then` is told whether it was heeded, unless nothing comes."""
        if not self._due:
            self._process.crew.soon(self._send)
        self._due.setdefault(peer, []).append((beat, then))

    def _send(self) -> None:
        due, self._due = self._due, {}
        for peer, beats in due.items():
            expected = Expected(self._process.crew, partial(_answered, beats))
            pulse = Pulse(beats[0][0].shard, [beat for beat, _ in beats])
            self._process.network.post(peer[0], pulse, expected)
            running_loop().call_later(timing.PEER, expected.cancel)


def _answered(beats: _Due, reply: object) -> None:
    for beat, then in beats:
        then(type(reply) is Pulsed and beat.shard not in reply.unheeded)
