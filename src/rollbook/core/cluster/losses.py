"""Telling a host with a bad cable from a network that loses packets everywhere.

One packet gets through such a cable after a try or two, but a stream of rows hardly moves. So a process
counts the rounds of knocks in which a packet had to be sent again. See journal/unfit-hosts.md.
"""

from collections import deque
from collections.abc import Sequence

_ROUNDS = 32
"""How many are remembered for each witness."""
_LOSSY, _UNFIT = 2, 7
"""Of those, how many must have lost a packet for a link to be lossy, and for the process to stand aside."""
_STILL_UNFIT = 5
"""Once so many have, a few lucky rounds must not start the wait again."""
_CONFIRMATIONS = 24
"""For how many rounds that must last, so that the witnesses have time to notice losses of their own."""


class Losses:
    """What one process has seen in its latest rounds with its witnesses."""

    def __init__(self) -> None:
        self._rounds: dict[str, deque[bool]] = {}
        self._latest: deque[bool] = deque(maxlen=2 * _ROUNDS)
        """With whichever witness. One witness's rounds alone are lucky too often to prove a cable sound."""
        self._lossy_witnesses: set[str] = set()
        """Those that last said that they lose packets with all of their own."""
        self._confirmations = 0

    def note(self, witness: str, witnesses: Sequence[str], *, lost: bool, witness_is_lossy: bool) -> None:
        """A round with one of the present `witnesses` has ended."""
        self._rounds.setdefault(witness, deque(maxlen=_ROUNDS)).append(lost)
        self._latest.append(lost)
        if witness_is_lossy:
            self._lossy_witnesses.add(witness)
        else:
            self._lossy_witnesses.discard(witness)
        least = _STILL_UNFIT if self._confirmations else _UNFIT
        own = self._lossy_witnesses.isdisjoint(witnesses) and min(self._counts(witnesses)) >= least
        self._confirmations = self._confirmations + 1 if own else 0

    @property
    def are_own(self) -> bool:
        """Whether many are lost with each witness, though each has a sound link to another host."""
        return self._confirmations >= _CONFIRMATIONS

    def with_any(self, witnesses: Sequence[str]) -> bool:
        """One lost packet is reason enough to knock more often."""
        return any(self._counts(witnesses))

    def with_all(self, witnesses: Sequence[str]) -> bool:
        return min(self._counts(witnesses)) >= _LOSSY

    def is_cleared_by(self, witness: str) -> bool:
        """Whether a process that stands aside may return: the losses have ended, or are everybody's."""
        return witness in self._lossy_witnesses or sum(self._latest) < _LOSSY

    def _counts(self, witnesses: Sequence[str]) -> list[int]:
        return [sum(self._rounds.get(witness, ())) for witness in witnesses] or [0]
