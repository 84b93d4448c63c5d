"""The rule that turns one rollout's calls into training samples.

A call *extends* its verified parent if its prompt starts with the parent's prompt and reply tokens. Those
links make a forest, and a sample is the path from a root to a leaf. The first child to extend a call is its
*main child*. A sample trains on its leaf, and on each ancestor that it reaches from there through main
children alone. Following main children down from any call leads to one leaf, so every call is trained on
exactly once. A redone turn is extended too, though the link to it is ambiguous: its discarded lookalike gives
the same sample. A prefix has no span and no main child here, since the rollout that it was copied from trains
on it. A reply that lacks what had to be recorded of it keeps its place, and no sample trains on it.
"""

from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Literal, NamedTuple

from msgspec import Struct

from rollbook.core.asked import Proof
from rollbook.core.commands import Step
from rollbook.core.errors import ensure
from rollbook.core.models import name_of
from rollbook.core.worker.kept import Kept

TOKEN_BYTES = 4
UNRECORDED = "unrecorded"
"""The reply lacks something that `record` names."""
_REPLY_START = range(-16, 4)
"""Where reasoning opens, from a reply's first token: some templates put `<think>` in the prompt."""


class Medium(NamedTuple):
    """A part of a prompt that token ids do not hold, such as an image."""

    turns: int
    """How many assistant turns come before it."""
    part: bytes
    """JSON, as Chat Completions has it."""


class Origin(NamedTuple):
    """How a reply came about. None is for what its row does not say."""

    finish_reason: str | None = None
    model: str | None = None
    sampling: bytes = b"{}"
    """JSON of the settings that the engine got."""
    media: tuple[Medium, ...] = ()
    restarts: int | None = None
    turns: int = 0
    """How many assistant turns there are, the reply's included."""
    after: int | None = None
    """The row's messages follow this many of its parent's assistant turns. None is all of them."""

    def following(self, parent: "Origin") -> "Origin":
        """A row has only the messages that its parent lacks, so this adds the parent's turns and media."""
        before = parent.turns if self.after is None else self.after
        media = parent.media
        if self.media or before < parent.turns:
            own = (Medium(before + turns, part) for turns, part in self.media)
            media = (*(each for each in media if each.turns < before), *own)
        return self._replace(media=media, turns=before + self.turns)


class Delta(NamedTuple):
    """A call's tokens as the ledger stores them. Ids are packed, `TOKEN_BYTES` each."""

    shared: int
    """The prompt starts with at least this many of the parent's prompt and reply tokens."""
    prompt: bytes
    """The rest of the prompt."""
    reply: bytes
    logprobs: bytes
    """Little-endian floats, all of 32 bits or all of 64."""
    weights: Sequence[tuple[str | None, int, int, str | None]] = ()
    """Each weight version, the range of the reply's tokens that it generated, and a bound if it is None."""
    origin: Origin = Origin()
    kept: Kept | None = None

    @property
    def is_lacking(self) -> bool:
        return bool(self.kept and self.kept.lacking)


class LeftOut(Struct, frozen=True, omit_defaults=True):
    call: str
    reason: str
    """`superseded`, `unproven`, `not_trained`, an earlier release's `left_behind`, or an undelivered fate."""
    detail: str | None = None
    """The call that superseded it, or why it is abandoned or in doubt."""


class Split(Struct, frozen=True, omit_defaults=True):
    """Why `call`, the first that a sample trains on, is not trained on together with a parent."""

    reason: Literal[
        "root",
        "unresolved",
        "fork",
        "reasoning_dropped",
        "reply_rewritten",
        "prompt_rewritten",
        "model_changed",
    ]
    call: str
    parent: str | None = None
    token: int | None = None
    """The first position at which the prompt departs from the parent's tokens."""
    detail: str | None = None


class Span(NamedTuple):
    """Where a call's reply lies in a sample."""

    call: str
    start: int
    end: int
    trained: bool
    proof: Proof
    delta: Delta


class Sample(NamedTuple):
    token_ids: bytes
    spans: list[Span]
    split: Split
    served_by: str

    def lag(self, present: str | None) -> int | None:
        """How far its oldest trained token may be behind that version. None unless all are numbers."""
        ranges = [each for span in self.spans if span.trained for each in span.delta.weights]
        names = [present or "", *(version or since or "" for version, _, _, since in ranges)]
        if not ranges or not all(name.isascii() and name.isdecimal() and len(name) < 19 for name in names):
            return None
        return int(names[0]) - min(map(int, names))

    @property
    def media(self) -> list[bytes]:
        """Those of its last prompt, in order."""
        return [each.part for each in self.spans[-1].delta.origin.media]


def sift(steps: Sequence[Step], prefix: Step | None = None) -> tuple[list[Step], list[LeftOut]]:
    """The calls whose rows the samples need, and why each call that is left out is so.

    An untrained call is among both if a trained one goes on from it, since its row has part of the history.
    A `prefix` is needed likewise, and is no call to leave out.
    """
    left_out = [LeftOut(step.id, step.left_out, step.detail) for step in steps if step.left_out]
    needed = set[str | None]()
    for step in reversed(steps):
        if not step.left_out or step.id in needed:
            needed.update((step.id, step.parent.id))
    return [step for step in (prefix, *steps) if step and step.id in needed], left_out


@dataclass(slots=True)
class _Node:
    step: Step
    delta: Delta
    base: "_Node | None"
    """The parent, if this prompt is stored as a difference from it."""
    split: Split | None = None
    """None for a main child."""
    extended: "_Node | None" = None
    has_main_child: bool = False

    @property
    def reply_start(self) -> int:
        return self.delta.shared + len(self.delta.prompt) // TOKEN_BYTES

    @property
    def end(self) -> int:
        return self.reply_start + len(self.delta.reply) // TOKEN_BYTES

    def tokens(self, start: int = 0) -> bytes:
        """Its prompt and reply from position `start` on."""
        pieces, end = [], self.end
        node: _Node | None = self
        while node and end > start:
            shared, prompt, reply, *_ = node.delta
            if end > shared:
                pieces.append(
                    (prompt + reply)[max(0, start - shared) * TOKEN_BYTES : (end - shared) * TOKEN_BYTES]
                )
            node, end = node.base, min(end, shared)
        return b"".join(reversed(pieces))

    def run(self) -> Iterator["_Node"]:
        """This call, and then each that it extends."""
        node: _Node | None = self
        while node:
            yield node
            node = node.extended


class Builder:
    """Takes the included calls in order of arrival, and gives each sample as soon as it is complete.

    It keeps a call's stored tokens only while a call that is still to come may need them.
    """

    def __init__(self, included: Sequence[Step]) -> None:
        self._awaited = Counter(step.goes_on_from for step in included)
        self._parents: dict[str, _Node] = {}

    def awaits_child_of(self, call: str) -> bool:
        return call in self._parents

    def add(self, step: Step, delta: Delta) -> list[Sample]:
        parent = self._parents.get(step.goes_on_from or "")
        ensure(parent or not step.parent.id, "A delivered call's parent is in no sample")
        ensure(delta.shared <= (parent.end if parent else 0), "A row shares more tokens than its parent has")
        if parent and step.parent.id:
            delta = delta._replace(origin=delta.origin.following(parent.delta.origin))
        node = _Node(step, delta, parent if delta.shared else None, has_main_child=step.is_prefix)
        complete = []
        if not parent:
            reason = step.parent.reason
            node.split = Split("root" if step.parent.link == "root" else "unresolved", step.id, detail=reason)
        else:
            _attach(node, parent)
            self._awaited[parent.step.id] -= 1
            if not self._awaited[parent.step.id]:
                complete.append(self._parents.pop(parent.step.id))
        if self._awaited[step.id]:
            self._parents[step.id] = node
        else:
            complete.append(node)
        samples = (_sample(leaf) for leaf in complete if not (leaf.has_main_child or leaf.step.left_out))
        return [sample for sample in samples if any(span.trained for span in sample.spans)]


def _attach(node: _Node, parent: _Node) -> None:
    if node.step.source != parent.step.source:
        node.split = Split("model_changed", node.step.id, parent.step.id)
        return
    theirs, ours = parent.tokens(node.delta.shared), node.delta.prompt
    if ours.startswith(theirs):
        node.extended = parent
        node.split = Split("fork", node.step.id, parent.step.id) if parent.has_main_child else None
        parent.has_main_child = True
        if node.step.matched:
            _rebase(node, parent)
        return
    agreed = bisect_left(range(len(theirs)), True, key=lambda size: not ours.startswith(theirs[: size + 1]))
    token = node.delta.shared + agreed // TOKEN_BYTES
    node.split = Split("prompt_rewritten", node.step.id, parent.step.id, token)
    for earlier in parent.run():
        if earlier.step.reasoned and token - earlier.reply_start in _REPLY_START:
            node.split = Split("reasoning_dropped", node.step.id, parent.step.id, token, earlier.step.id)
            return
        if earlier.reply_start <= token < earlier.end:
            node.split = Split("reply_rewritten", node.step.id, parent.step.id, token, earlier.step.id)
            return


def _rebase(node: _Node, parent: _Node) -> None:
    """Its row has its whole history. A run of such rows would take memory by the square of its length."""
    origin, held = node.delta.origin, {each: each for each in parent.delta.origin.media}
    origin = origin._replace(media=tuple(held.get(each, each) for each in origin.media))
    rest = node.delta.prompt[(parent.end - node.delta.shared) * TOKEN_BYTES :]
    node.base, node.delta = parent, node.delta._replace(shared=parent.end, prompt=rest, origin=origin)


def _sample(leaf: _Node) -> Sample:
    spans, split = [], None
    for node in leaf.run():
        if node.step.is_prefix:
            break
        span = Span(node.step.id, node.reply_start, node.end, split is None, node.step.proof, node.delta)
        spans.append(span._replace(trained=False) if node.delta.is_lacking else span)
        split = split or node.split
    assert split
    return Sample(leaf.tokens(), spans[::-1], split, name_of(leaf.step.source))
