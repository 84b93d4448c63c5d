"""Weight versions that a restore can take back. Field order is a stored format.

A roll keeps calls from after its opening, and the trainer's weights as of the opening. A trainer that is
restored from it makes the later versions again, with other weights.
"""

import sys
from collections.abc import Container, Sequence

from msgspec import Struct

Range = tuple[str | None, int, int, str | None]
"""A version, the start and end of the reply's tokens that it generated, and a bound if it is None."""
UNTOLD = ""
"""Among the engines' versions, that of a server which gave none, unless all that answered gave none."""


class Provisional(Struct, frozen=True, array_like=True, gc=False):
    """The label of a call that names weights which an open roll lacks."""

    version: str | None
    """That of its first token."""
    roll: str
    """The checkpoint's id."""
    lacking: tuple[str, ...]
    since: str | None
    """A version that the roll has, and that is no newer than those."""


Label = str | Provisional | None


class Weights(Struct, frozen=True):
    """What the trainer has said of one model."""

    version: str | None = None
    served_as: str | None = None
    """The name to ask its servers for."""
    only: bool = False
    """It was the only trained model then."""


class Opening(Struct, frozen=True):
    """The versions that were in use when a roll opened."""

    roll: str
    trainers: str | None
    engines: tuple[str, ...]

    def label(self, ranges: Sequence[Range], *, earlier: bool, first_set: str | None) -> Provisional | None:
        """For a reply that ended in the roll, unless the roll has all of its weights.

        It began `earlier` than the roll or not, when the trainer's version was `first_set`.
        """
        names = [version or since for version, _, _, since in ranges]
        kept = {None, self.trainers, *self.engines}
        since = self.trainers or (self.engines[0] if len(self.engines) == 1 else None)
        if earlier:
            reached = next((at for at, name in enumerate(names) if name and name in kept), 0)
            kept |= {first_set, *names[:reached]}
            since = names[0] if names and names[0] in kept else first_set
        if UNTOLD in self.engines and not (earlier and names and names[0] in kept):
            since = None  # That server may have missed updates, so a name may be of older weights.
        lacking = tuple(dict.fromkeys(name for name in names if name and name not in kept))
        return Provisional(ranges[0][0], self.roll, lacking, since) if lacking else None


def interned(label: Label) -> Label:
    return sys.intern(label) if isinstance(label, str) else label


def first_version(label: Label, restored: Container[str]) -> str | None:
    """In a history that came through these rolls' restores."""
    if not isinstance(label, Provisional):
        return label
    return None if label.roll in restored and label.version in label.lacking else label.version


def standing(ranges: Sequence[Range], label: Label, restored: Container[str]) -> Sequence[Range]:
    """What that history can say of a row's ranges."""
    if not isinstance(label, Provisional) or label.roll not in restored:
        return ranges
    return [
        (None, start, end, label.since)
        if (version or since) in label.lacking
        else (version, start, end, since)
        for version, start, end, since in ranges
    ]
