"""The result of one check."""

from typing import Literal, NamedTuple


class Finding(NamedTuple):
    level: Literal["ok", "skip", "warn", "fail"]
    check: str
    subject: str
    found: str
    advice: str | None


class Check(NamedTuple):
    """Whatever is not `ok` has to say what to do."""

    name: str
    subject: str

    def ok(self, found: str) -> Finding:
        return Finding("ok", *self, found, None)

    def skip(self, found: str, advice: str) -> Finding:
        return Finding("skip", *self, found, advice)

    def warn(self, found: str, advice: str) -> Finding:
        return Finding("warn", *self, found, advice)

    def fail(self, found: str, advice: str) -> Finding:
        return Finding("fail", *self, found, advice)
