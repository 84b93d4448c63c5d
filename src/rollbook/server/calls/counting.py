"""Counting a prompt's tokens by generating one more, since only the engine knows its template."""

from rollbook.core.commands import Replies, SentReply
from rollbook.core.lineage import HistoryDigest, best_matches
from rollbook.core.models import Source
from rollbook.engines.models import Models
from rollbook.protocol.workers.scheduler import Parsing
from rollbook.server.calls.ports import Worker
from rollbook.server.calls.reading import parse
from rollbook.wire.chat import ChatRequest
from rollbook.wire.dialects.messages import Counting
from rollbook.wire.engine_answer import Generation
from rollbook.wire.engine_failures import unusable


async def count(
    worker: Worker, models: Models, text: bytes, rollout: str, timeline: int | None, parsing: Parsing
) -> int:
    async with parsing:
        dialect, chat = parse(Counting, text, [], None, {})
    assert chat
    upstreams = models.pick(dialect.model)
    sent = await worker.admit_count(rollout, timeline)
    parent = (
        _parent_in(sent, chat.fingerprint.quote, upstreams.role.source) if upstreams.extends_parents else None
    )
    generation = await upstreams.generate(
        rollout,
        chat.for_engine,
        basis=parent.basis if parent and isinstance(chat, ChatRequest) and chat.may_extend else None,
        parent=parent.id if parent else "",
    )
    return _prompt_tokens(generation)


def _parent_in(sent: Replies, quote: HistoryDigest | None, source: Source | None) -> SentReply | None:
    """The call whose tokens a request with this quote would extend."""
    matches = best_matches(quote, [call for call in sent.calls if not call.discarded]) if quote else []
    return matches[0] if len(matches) == 1 and matches[0].source == source else None


def _prompt_tokens(made: Generation) -> int:
    match made.prompt or made.completion:
        case bytes(ids):
            return ids.count(b",")
        case {"usage": {"prompt_tokens": int(count)}}:
            return count
    raise unusable("it has neither token ids nor `usage`", "no_token_ids")
