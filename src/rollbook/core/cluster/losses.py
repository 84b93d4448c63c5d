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
        self._failing: set[str] = set()
        """The witnesses whose latest round did not get through."""
        self._lossy_witnesses: set[str] = set()
        """Those that last said that they lose packets with all of their own."""
        self._since_shared = 2 * _ROUNDS
        """The rounds since all of its witnesses were among those."""
        self._confirmations = 0

    def note_failure(self, witness: str) -> None:
        """A round did not get through. Any number in a row are one loss, since the link may be cut."""
        self._failing.add(witness)

    def note(self, witness: str, witnesses: Sequence[str], *, lost: bool, witness_is_lossy: bool) -> None:
        """A round with one of the present `witnesses` has got through."""
        lost |= witness in self._failing
        self._failing.discard(witness)
        self._rounds.setdefault(witness, deque(maxlen=_ROUNDS)).append(lost)
        self._latest.append(lost)
        if witness_is_lossy:
            self._lossy_witnesses.add(witness)
        else:
            self._lossy_witnesses.discard(witness)
        self._since_shared = 0 if self._lossy_witnesses.issuperset(witnesses) else self._since_shared + 1
        least = _STILL_UNFIT if self._confirmations else _UNFIT
        own = self._lossy_witnesses.isdisjoint(witnesses) and min(self._counts(witnesses)) >= least
        self._confirmations = self._confirmations + 1 if own else 0

    @property
    def are_own(self) -> bool:
        """Whether many are lost with each witness, though each has a sound link to another host."""
        return self._confirmations >= _CONFIRMATIONS

    @property
    def are_shared(self) -> bool:
        """Whether the other hosts have lately lost packets between themselves, as in an overload."""
        return self._since_shared < 2 * _ROUNDS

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
