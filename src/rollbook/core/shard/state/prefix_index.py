"""Finding a long rollout's calls by the digests of their tokens."""

from array import array
from collections import defaultdict
from collections.abc import Iterable

from rollbook.core.basis import decode_basis
from rollbook.core.call import Call


class PrefixIndex:
    """It is derived from a branch's calls when a prompt of token ids first needs it, and never stored."""

    def __init__(self, calls: Iterable[Call]) -> None:
        self.sizes = array("I")
        """Each place in a prompt's text where some call's prompt or reply would end."""
        self._sizes = set[int]()
        self.asked: defaultdict[bytes, list[Call]] = defaultdict(list)
        self.whole: defaultdict[bytes, list[Call]] = defaultdict(list)
        self.following: defaultdict[str, list[Call]] = defaultdict(list)
        self.places: dict[str, int] = {}
        """A call comes after those that it goes on from."""
        self.complete = True
        """No call has the digests of the first release, which are of another kind."""
        for call in calls:
            self.recorded(call)

    def recorded(self, call: Call) -> None:
        if not call.basis:
            return
        self.complete &= call.basis[0] > 1
        self.places[call.id] = len(self.places)
        for id in call.sources:
            self.following[id].append(call)
        asked, whole = decode_basis(call.basis[1:]).prefixes[-2:]
        if whole.size > asked.size:  # Nothing shows that a client has had a reply of no tokens.
            self.asked[asked.digest].append(call)
            self.whole[whole.digest].append(call)
            self.sizes.extend({asked.size, whole.size} - self._sizes)
            self._sizes |= {asked.size, whole.size}
