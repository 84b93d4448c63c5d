"""A rollout's transcript, and its text for a person.

All that an agent or a model wrote is escaped and set behind a bar, so it can neither drive a terminal nor
pass for one of our own lines.
"""

import json
from collections.abc import Iterator
from datetime import UTC, datetime
from itertools import groupby
from typing import Any, Self

from msgspec import convert
from msgspec.structs import replace

from rollbook.client.records import Call, ForkedFrom, Particulars, Record, RolloutState
from rollbook.common.text import plain

CLIP = 2000
_Message = tuple[tuple[str, str], ...]
"""A label and a text for each part."""


class Turn(Call):
    trained: bool = False
    """As things stand. A later proof or the rollout's ending can change it."""
    proof: str | None = None
    left_out: str | None = None
    """Why it is not trained on."""
    request: dict[str, Any] | None = None
    """With a verified parent, it has only the messages that follow the parent's reply."""


class Transcript(Record):
    rollout: str
    state: RolloutState
    timeline: int
    turns: list[Turn]
    """One for each call, in order of arrival."""
    metadata: Any = None
    forked_from: ForkedFrom | None = None
    """The messages through that call are in that rollout's transcript."""

    @classmethod
    def of(cls, turns: list[Turn], last_line: dict[str, Any]) -> Self:
        return replace(convert(last_line | {"turns": []}, cls), turns=turns)

    def __str__(self) -> str:
        return self.text()

    def text(self, clip: int | None = CLIP) -> str:
        """A text of over `clip` characters loses its middle."""
        return "\n".join(map(plain, self._lines(clip)))

    def _lines(self, clip: int | None) -> Iterator[str]:
        trained = f"{sum(turn.trained for turn in self.turns):,} of {len(self.turns):,} calls trained on"
        yield f"{self.rollout}: {self.state} in timeline {self.timeline}, {trained}"
        if origin := self.forked_from:
            yield f"forked from {origin.rollout} at {origin.call}"
        if self.metadata not in (None, {}):
            yield f"metadata: {_clipped(_text(self.metadata), clip)}"
        numbers = {turn.id: number for number, turn in enumerate(self.turns, 1)}
        shown: set[_Message] = set()
        for turn in self.turns:
            yield ""
            yield from _heading(turn, numbers)
            yield from _body(turn, shown, clip)


def in_words(call: Particulars) -> str:
    """When it came, what it took, and where."""
    words = []
    if call.arrived_at is not None:
        words.append(f"{datetime.fromtimestamp(call.arrived_at, UTC):%Y-%m-%d %H:%M:%S} UTC")
        if call.started_at is not None and (waited_s := call.started_at - call.arrived_at) >= 0.1:
            words.append(f"waited {waited_s:,.1f} s")
    if call.generated_s is not None:
        words.append(f"{call.generated_s:,.2f} s at {call.engine or 'no server'}")
    if call.usage:
        words.append(f"{call.usage.prompt_tokens:,} tokens in, {call.usage.completion_tokens:,} out")
    return ", ".join(words)


def _heading(turn: Turn, numbers: dict[str, int]) -> Iterator[str]:
    link = turn.parent
    parent = f"#{numbers[link.id]}" if link.id in numbers else link.id
    place = f"after {parent}" if parent else link.link
    fate = f"{turn.fate} ({turn.cause})" if turn.cause else turn.fate
    why = "" if turn.left_out == turn.fate else f" ({turn.left_out})"
    verdict = f"trained on (proof: {turn.proof})" if turn.trained else f"not trained on{why}"
    yield f"#{numbers[turn.id]} {turn.id}, {place}: {fate}, {verdict}"
    if words := in_words(turn):
        yield f"  {words}"


def _body(turn: Turn, shown: set[_Message], clip: int | None) -> Iterator[str]:
    """A call with no verified parent has its whole history, of which only the new part is shown."""
    messages = [tuple(_parts(each)) for each in _listed((turn.request or {}).get("messages"))]
    for again, run in groupby(messages, lambda each: not turn.parent.id and each in shown):
        if again:
            yield f"  (messages as above: {len(list(run)):,})"
        else:
            yield from (line for each in run for line in _block(each, clip))
    shown.update(messages)
    if turn.reply:
        shown.add(tuple(_parts(turn.reply)))
        yield from _block(tuple(_parts(turn.reply | {"role": "reply"})), clip)
    if error := turn.failure:
        yield from _block(((f"error {error.status} {error.code}", error.message),), None)


def _parts(message: Any) -> Iterator[tuple[str, str]]:
    """Nothing about a message's shape can be counted on."""
    if not isinstance(message, dict):
        message = {"content": message}
    role = message.get("role", "message")
    if thought := message.get("reasoning_content") or message.get("reasoning"):
        yield f"{role} thinks", _text(thought)
    calls = _listed(message.get("tool_calls")) + _listed(message.get("function_call"))
    said = "\n".join(map(_content, _listed(message.get("content") or message.get("refusal"))))
    if said or not calls:
        yield str(role), said
    for call in calls:
        match call:
            case {"function": {"name": name, "arguments": given}} | {"name": name, "arguments": given}:
                yield f"{role} calls {name}", _text(given)
            case _:
                yield f"{role} calls", _text(call)


def _content(part: Any) -> str:
    match part:
        case {"text": str(text)}:
            return text
        case {"type": kind}:
            return f"[{kind}]"
    return _text(part)


def _block(parts: _Message, clip: int | None) -> Iterator[str]:
    for label, text in parts:
        yield f"  {_clipped(label, clip)}:"
        yield from (f"    | {line}" for line in _clipped(text, clip).expandtabs(4).split("\n"))


def _clipped(text: str, clip: int | None) -> str:
    if not clip or len(text) <= clip:
        return text
    return f"{text[: clip // 2]} [{len(text) - clip:,} characters left out] {text[-clip // 2 :]}"


def _listed(value: Any) -> list[Any]:
    return value if isinstance(value, list) else [value] if value else []


def _text(value: Any) -> str:
    return value if isinstance(value, str) else json.dumps(value, ensure_ascii=False)
