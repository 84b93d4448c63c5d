"""Finding a rollout's calls by digest, so that an arrival costs the same however many it has."""

from collections import defaultdict
from collections.abc import Iterable

from rollbook.core import limits
from rollbook.core.basis import generated_tokens
from rollbook.core.call import DELIVERED, OWED, Call
from rollbook.core.lineage import ENDING_BYTES, STEP_BYTES
from rollbook.core.models import is_trained
from rollbook.core.request import CallRequest, mark_name
from rollbook.core.shard.state import shortening
from rollbook.core.shard.state.prefix_index import PrefixIndex

SCANNED_CALLS = 64
"""A rollout with no more than this is scanned, which is as quick and takes no memory."""


class Spending:
    """What counts against a budget. A reply on its way does, since its agent can ask again at once."""

    def __init__(self, calls: Iterable[Call]) -> None:
        self._counted: dict[str, int] = {}
        self.tokens = 0
        for call in calls:
            self.moved(call)

    @property
    def calls(self) -> int:
        return len(self._counted)

    def moved(self, call: Call) -> None:
        if not ((call.state in (DELIVERED, OWED) or call.sending) and is_trained(call.source)):
            self.tokens -= self._counted.pop(call.id, 0)
        elif call.id not in self._counted:
            self._counted[call.id] = generated_tokens(call.basis) if call.basis else 0
            self.tokens += self._counted[call.id]


class Children:
    """See `Branch.children`."""

    def __init__(self, calls: Iterable[Call]) -> None:
        self._found: dict[tuple[str | None, bytes], dict[bytes, list[Call]]] = {}
        for call in calls:
            self.arrived(call)

    def arrived(self, call: Call) -> None:
        last = call.steps[-STEP_BYTES:]
        for step in {last, call.steps[-ENDING_BYTES:-STEP_BYTES] or last}:
            self._found.setdefault((call.parent.id, step), {}).setdefault(last, []).append(call)

    def of(self, parent: str | None, step: bytes) -> Iterable[list[Call]]:
        return self._found.get((parent, step), {}).values()


class CallIndex:
    """It is derived from a branch's calls, and never stored."""

    def __init__(self, calls: Iterable[Call]) -> None:
        self.step_bytes = 0
        self._by_request: defaultdict[bytes, list[Call]] = defaultdict(list)
        self._by_chain: defaultdict[bytes, list[Call]] = defaultdict(list)
        self._by_reply: defaultdict[bytes, list[Call]] = defaultdict(list)
        self._by_key: dict[tuple[bytes, bytes], Call] = {}
        self._claimed: dict[str, Call] = {}
        self._by_mark: defaultdict[str, list[Call]] = defaultdict(list)
        self._by_prompt: defaultdict[bytes, list[Call]] = defaultdict(list)
        self.prefixes: PrefixIndex | None = None
        self.spending: Spending | None = None
        self.children: Children | None = None
        """These three are made when they are first needed."""
        for call in calls:
            self.arrived(call)
            self.recorded(call)

    def arrived(self, call: Call) -> None:
        self.step_bytes += len(call.steps)
        self._by_request[call.request].append(call)
        self.claimed(call)
        if self.children:
            self.children.arrived(call)

    def recorded(self, call: Call) -> None:
        for chain in call.history_digest.chains if call.history_digest else ():
            self._by_chain[chain].append(call)
        for reply in call.history_digest.whole if call.history_digest else ():
            self._by_reply[reply].append(call)
        if call.history_digest:
            self._by_mark[mark_name(call.id)].append(call)
            self._by_prompt[shortening.prompt_of(call.history_digest.outline)].append(call)
        if self.prefixes:
            self.prefixes.recorded(call)

    def claimed(self, call: Call) -> None:
        if call.claim:
            self._claimed[call.id] = call
        if call.key:
            self._by_key[call.request, call.key] = call

    def moved(self, call: Call) -> None:
        if not call.claim:
            self._claimed.pop(call.id, None)
        if self.spending:
            self.spending.moved(call)

    @property
    def open_calls(self) -> int:
        return len(self._claimed)

    def repeated_by(self, request: CallRequest) -> list[Call]:
        """The latest calls with an equal request, and the one with its key however old that is."""
        digest = request.fingerprint.request
        latest = self._by_request.get(digest, [])[-limits.EQUAL_CALLS :]
        keyed = self._by_key.get((digest, request.key)) if request.key else None
        return [keyed, *latest] if keyed and all(call is not keyed for call in latest) else latest

    def ending_in(self, chain: bytes) -> list[Call]:
        return self._by_chain.get(chain, [])

    def marked(self, name: str) -> list[Call]:
        return self._by_mark.get(name, [])

    def replying(self, reply: bytes) -> list[Call]:
        return self._by_reply.get(reply, [])[-limits.EQUAL_CALLS :]

    def answering(self, prompt: bytes) -> list[Call]:
        return self._by_prompt.get(prompt, [])[-limits.EQUAL_CALLS :]
