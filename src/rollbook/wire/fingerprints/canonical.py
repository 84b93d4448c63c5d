"""The dialect-free form of a conversation, and the hash chain over it.

A dialect maps its messages to `Turn`s, dropping whatever is only spelling. `History` hashes them. Every
field is tagged and length-prefixed, so no two different histories feed SHA-256 the same bytes. The hashes
are stored in the ledger: any change to what is fed needs a new `_VERSION`.
"""

from collections.abc import Mapping, Sequence
from hashlib import sha256
from typing import Any

from msgspec import Struct
from msgspec.structs import replace
from zlib_ng.zlib_ng import crc32

from rollbook.common.text import utf8
from rollbook.core import limits
from rollbook.core.lineage import STEP_BYTES, Fingerprint, HistoryDigest, step
from rollbook.core.shard.state import shortening
from rollbook.wire.fingerprints.claude_code_edits import tidied
from rollbook.wire.parsing.bounds import too_complex
from rollbook.wire.parsing.jsontext import Text, dumps, loads, respell

_VERSION = b"rollbook canonical form 1"
_TIE_BREAK_BYTES, _CHECKED_BYTES = 16, 256
_EMPTY_BYTES, _ENTRY_BYTES = 2000, 160
ECHO_BYTES, _ECHOED_TURNS = 16, 8


class Attachment(Struct, frozen=True, gc=False):
    """Content that is not plain text, such as an image."""

    kind: str
    value: Any


Part = str | Text | Attachment


class ToolCall(Struct, frozen=True, gc=False):
    id: str
    name: str
    arguments: str


class Turn(Struct, frozen=True, gc=False):
    role: str
    parts: tuple[Part, ...] = ()
    speaker: str = ""
    reasoning: str | Text = ""
    calls: tuple[ToolCall, ...] = ()
    answers: str | None = None
    """For a tool's result, the id of its call."""
    name: Any = None
    """For a tool's result, its own name for the tool."""
    tools: Any = None
    """Templates may print these two. They tell requests apart, but the chains that are stored lack them."""


class Tools(Struct, frozen=True, gc=False):
    digest: bytes
    defaults: Mapping[str, Mapping[str, bytes]]
    """By tool and argument, the spelling of each default that a schema declares."""
    size: int = 0
    """About how many bytes of memory the defaults take."""
    offered: bool = False
    strict: bool = False
    """Whether there is any tool, and any that is `strict`."""


def spelling(value: Any) -> bytes:
    """Equal for JSON values that are equal."""
    return respell(dumps(value))


def _field(tag: bytes, data: bytes) -> bytes:
    return b"%b%d:%b" % (tag, len(data), data)


_ROLE_FIELDS = {role: _field(b"R", role.encode()) for role in ("system", "user", "assistant", "tool")}


def _arguments(text: str, defaults: Mapping[str, bytes] | None) -> bytes:
    """Harnesses echo arguments as their validator returned them, which is with the defaults filled in."""
    try:
        spelled = respell(text if text.strip() else "{}")
        if defaults and spelled.startswith(b"{"):
            given = loads(spelled).items()
            spelled = spelling({k: v for k, v in given if k not in defaults or spelling(v) != defaults[k]})
        return _field(b"J", spelled)
    except (ValueError, RecursionError):
        return _field(b"X", utf8(text))  # Models do write arguments that are not JSON.


def _bytes(text: str | Text) -> bytes:
    return utf8(text) if isinstance(text, str) else text.utf8


def _is_blank(part: Part) -> bool:
    return not isinstance(part, Attachment) and (not part or part.isspace())


def _content(parts: Sequence[Part]) -> tuple[bytes, bytes]:
    """The fields as far as the last attachment, and the text after it. Adjacent texts count as one."""
    if len(parts) == 1 and not isinstance(parts[0], Attachment):
        return b"", _bytes(parts[0])
    fields: list[bytes] = []
    text: list[bytes] = []
    for part in parts:
        if isinstance(part, Attachment):
            fields += _field(b"T", b"".join(text)), _field(b"K", utf8(part.kind))
            fields.append(_field(b"V", spelling(part.value)))
            text = []
        else:
            text.append(_bytes(part))
    return b"".join(fields), b"".join(text)


class History:
    """The running hashes of a request. It keeps no text but that of an assistant turn that may go on.

    Assistant messages in a row are one turn. That covers harnesses that split a reply into its text and
    its tool calls, and a reply that continues a prefill, whether the client then joins the two or not.
    """

    def __init__(self, tools: Tools) -> None:
        self._defaults = tools.defaults
        self._chain = sha256(_VERSION + _field(b"S", tools.digest))
        self._steps = bytearray(step("tools", self._chain.digest()))
        self._ids = sha256()
        self._thoughts = sha256()
        self._positions: dict[str, int] = {}
        """By id, the number of each tool call among all of them."""
        self._called: dict[str | int, str] = {}
        """The tool of each call in the last assistant turn, by id and by its result's turn number."""
        self._call_count = 0
        self._turn_count = 0
        self._last_turn = 0
        """A quick checksum of that turn alone."""
        self._open: list[Turn] = []
        self._quoted: tuple[bytes, bytes] | None = None
        """The chain's value after the last assistant turn, and the digest of its reasoning."""
        self.echoes: tuple[bytes, ...] = ()
        """A digest of each of the last few assistant turns alone, without its reasoning and its ids."""
        self._grown = 0
        """How much longer than they were written the tool arguments are in their one spelling."""
        self.quoted_bytes = 0
        """The length of the text that ends the last assistant turn."""
        self.size = _EMPTY_BYTES + tools.size
        """About how many bytes of memory this takes, an open assistant turn aside."""

    def add(self, turn: Turn) -> None:
        if self._open and (turn.role != "assistant" or turn.speaker != self._open[0].speaker):
            self._close()
        if turn.role == "assistant":
            self._open.append(turn)
        else:
            self._feed(turn)

    def fingerprint(self, settings: bytes, follows: str | None = None, marked: str = "") -> Fingerprint:
        """Of a request with the turns so far. `settings` is the spelling of all its other fields.

        `follows` is the call that it names, and `marked` is the name in its last mark.
        """
        end = self._ending_with()
        digests = end._chain.digest() + end._ids.digest() + end._thoughts.digest()
        if follows:  # Requests that go on from two equal replies are not repeats of each other.
            settings += _field(b"F", utf8(follows))
        if marked:
            settings += _field(b"M", marked.encode())
        return Fingerprint(sha256(digests + settings).digest(), end._quote(), bytes(end._steps), follows)

    def history_digest(self, reply: Turn, stop: str = "", *, may_tidy: bool = True) -> HistoryDigest:
        """What a later request quotes if it goes on from the turns so far and `reply`, an assistant's.

        `stop` is a stop string that the engine trimmed from the reply, and that a harness may put back.
        """
        history_digest = self._ending_with(reply)._quote(self._outline(reply))
        assert history_digest is not None
        if not stop:
            calls = tuple([ToolCall(call.id, call.name, tidied(call.arguments)) for call in reply.calls])
            if not may_tidy or calls == reply.calls or not all(call.id for call in calls):
                return history_digest
            edited = self._ending_with(replace(reply, calls=calls))._quote()
            assert edited is not None
            return replace(history_digest, tidied=edited.chain, whole=_either(history_digest, edited))
        whole = self._ending_with(replace(reply, parts=(*reply.parts, stop)))._quote()
        assert whole is not None
        return replace(history_digest, with_stop=whole.chain, whole=_either(history_digest, whole))

    def _outline(self, reply: Turn) -> bytes:
        """A tool call is cut off whole, or not at all."""
        prefill = _content([part for turn in self._open for part in turn.parts])[1] if self._open else b""
        calls = b"".join([sha256(utf8(call.name + call.arguments)).digest() for call in reply.calls])
        return shortening.sketch(
            prefill + self._steps[-STEP_BYTES:], _content(reply.parts)[1] + calls, self._last_turn
        )

    def before_last_turn(self) -> HistoryDigest | None:
        """If that is an assistant's, what the history before it quotes."""
        return self._quote() if self._open else None

    def copy(self) -> "History":
        copy = self._without_positions()
        copy._positions = self._positions.copy()
        return copy

    def _without_positions(self) -> "History":
        """A copy that may take no tool's result."""
        copy = History.__new__(History)
        copy._defaults, copy._quoted, copy.size = self._defaults, self._quoted, self.size
        copy._call_count, copy._turn_count, copy.echoes = self._call_count, self._turn_count, self.echoes
        copy._called, copy._grown, copy.quoted_bytes = self._called, self._grown, self.quoted_bytes
        copy._chain, copy._ids, copy._thoughts = self._chain.copy(), self._ids.copy(), self._thoughts.copy()
        copy._steps, copy._positions, copy._open = self._steps[:], {}, self._open[:]
        copy._last_turn = self._last_turn
        return copy

    def _ending_with(self, *turns: Turn) -> "History":
        if not turns and not self._open:
            return self
        end = self._without_positions()
        for turn in turns:
            end.add(turn)
        if end._open:
            end._close()
        return end

    def _close(self) -> None:
        turn = self._open[0] if len(self._open) == 1 else _joined(self._open)
        self._open = []
        chain = self._feed(turn)
        reasoning = sha256(_bytes(turn.reasoning)).digest()[:_TIE_BREAK_BYTES] if turn.reasoning else b""
        self._thoughts.update(b"%d/%d:%b" % (self._turn_count, len(reasoning), reasoning))
        self._quoted = chain, reasoning

    def _quote(self, outline: bytes = b"") -> HistoryDigest | None:
        if not self._quoted:
            return None
        (chain, reasoning), ids = self._quoted, self._ids.digest()[:_TIE_BREAK_BYTES]
        return HistoryDigest(chain, ids, reasoning, whole=self.echoes[-1:], outline=outline)

    def _feed(self, turn: Turn) -> bytes:
        """Returns the chain's value after it."""
        chain, parts = self._chain, turn.parts
        self._turn_count += 1
        head = _ROLE_FIELDS.get(turn.role) or _field(b"R", utf8(turn.role))
        if turn.speaker:
            head += _field(b"N", utf8(turn.speaker))
        if turn.name or turn.tools:
            self._note_asides(turn)
        if turn.answers is not None:
            position = self._positions.get(turn.answers)
            head += _field(b"U", utf8(turn.answers)) if position is None else _field(b"P", b"%d" % position)
        # Models may write blank lines before a tool call, and Anthropic's clients drop such a block.
        fields, text = (b"", b"") if turn.calls and all(map(_is_blank, parts)) else _content(parts)
        chain.update(b"%b%bT%d:" % (head, fields, len(text)))
        chain.update(text)
        self._last_turn = crc32(text[-_CHECKED_BYTES:], len(fields) + len(text))
        if turn.role == "assistant":
            self.quoted_bytes, self._called, text = len(text), {}, text.strip()
            calls = self._feed_calls(turn.calls) if turn.calls else b""
            alone = sha256(b"%bT%d:%b%b" % (fields, len(text), text, calls)).digest()[:ECHO_BYTES]
            self.echoes = *self.echoes[1 - _ECHOED_TURNS :], alone
        digest = chain.digest()
        self._steps += step(turn.role, digest)
        self.size += STEP_BYTES
        return digest

    def _feed_calls(self, calls: tuple[ToolCall, ...]) -> bytes:
        """Returns what the chain got."""
        fields: list[bytes] = []
        for number, call in enumerate(calls, self._turn_count + 1):
            arguments = _arguments(call.arguments, self._defaults.get(call.name))
            fields += _field(b"C", utf8(call.name)), arguments
            self._grown += max(0, len(arguments) - len(call.arguments))
            if self._grown > limits.BODY_BYTES:
                raise too_complex(f"{limits.BODY_BYTES} bytes of digits in the numbers of its tool arguments")
            self._ids.update(_field(b"I", utf8(call.id)))
            self._positions[call.id], self._called[number] = self._call_count, call.name
            if call.id:
                self._called[call.id] = call.name
            self._call_count += 1
            self.size += _ENTRY_BYTES + 4 * len(call.id)
        self._chain.update(fed := b"".join(fields))
        return fed

    def _note_asides(self, turn: Turn) -> None:
        """A result may repeat the name of the tool that was called."""
        implied = self._called.get(turn.answers or "") or self._called.get(self._turn_count)
        asides = [None if turn.name == implied else turn.name or None, turn.tools or None]
        if any(asides):
            self._thoughts.update(b"%d/%b" % (self._turn_count, _field(b"A", spelling(asides))))


def _either(one: HistoryDigest, other: HistoryDigest) -> tuple[bytes, ...]:
    return tuple(dict.fromkeys(one.whole + other.whole))


def _joined(pieces: list[Turn]) -> Turn:
    return Turn(
        "assistant",
        tuple(part for piece in pieces for part in piece.parts),
        pieces[0].speaker,
        "".join(str(piece.reasoning) for piece in pieces),
        tuple(call for piece in pieces for call in piece.calls),
        tools=[piece.tools for piece in pieces if piece.tools],
    )
