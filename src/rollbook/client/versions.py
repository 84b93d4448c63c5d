"""Weight versions are text, since engines report them so. But most are step numbers."""

import re
from typing import Any, Self


class Version(str):
    """Text whose digits are ordered as numbers, so "9" comes before "10", and "step-9" before "step-10"."""

    __slots__ = ()

    def __lt__(self, other: str | int) -> bool:
        return _order(self) < _order(other)

    def __le__(self, other: str | int) -> bool:
        return _order(self) <= _order(other)

    def __gt__(self, other: str | int) -> bool:
        return _order(self) > _order(other)

    def __ge__(self, other: str | int) -> bool:
        return _order(self) >= _order(other)

    def __reduce__(self) -> tuple[type[str], tuple[str]]:
        """A trainer's saved state must load where rollbook's classes do not, as under PyTorch's loader."""
        return str, (str(self),)

    def __copy__(self) -> Self:
        return self

    def __deepcopy__(self, _: object) -> Self:
        return self


def ordered(text: str | None) -> Version | None:
    return None if text is None else Version(text)


def as_text(value: Any) -> str:
    """An `enc_hook` for msgspec, which encodes no subclass of `str`."""
    if not isinstance(value, Version):
        raise TypeError(f"A value of the type {type(value).__name__} cannot be sent as JSON.")
    return str(value)


def _order(version: str | int) -> tuple[list[str | int], str]:
    if not isinstance(version, str | int):
        raise TypeError(f"A version cannot be compared with {version!r}.")
    parts = re.split("([0-9]+)", text := str(version))  # Every second part is digits.
    return [int(part) if at % 2 else part for at, part in enumerate(parts)], text
