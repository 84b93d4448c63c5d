"""Which reply a prompt of token ids goes on from, when its loop has changed what came before.

It may have pruned results, slid a window or dropped the reasoning that each reply began with. What is left of
a reply is its end, and replies often end alike. So each call's line of ancestors is laid against the prompt,
from the back, and the line that agrees with the most of it wins. This is evidence, and never makes a link.
"""

from collections.abc import Iterable, Iterator
from hashlib import sha256
from itertools import islice, pairwise, takewhile
from zlib import crc32

from rollbook.core import limits
from rollbook.core.basis import decode_basis
from rollbook.core.commands import SentReply
from rollbook.core.lineage import Gist
from rollbook.wire import rows

SOUGHT_REPLIES = 16
_LAST_IDS, LEAST_IDS = 12, 4
"""They end in the end token, as only a whole turn does. Fewer than the least could be anything's."""
OPENER_IDS = 4
"""A template may end a prompt with these, such as `<think>`, and leave them out of past turns."""
HEADER_IDS = 2
_SEARCHED_BYTES = 2**27
_ASKED_IDS, _ASKED_BYTES, _ID_BYTES = 16, 2**13, 12
_SURE_BLOCKS = 4
"""Two replies that read the same can differ by fewer, if only one had reasoning."""
_FIRST_BLOCK, _DIGEST_BYTES, _SIZE_BYTES = 24, 2, 4


class TooMany(Exception):
    """The prompt may go on from one of more replies than can be looked for."""


def last_ids(prompt: bytes, ids: list[int]) -> bytes:
    """One id alone may be the end token, which every turn has, so it comes with the one before it."""
    before = prompt[start_of_last(prompt, len(prompt), 1) :] if len(ids) == 1 else b""
    return b"," + before + rows.ids_text(ids[-_LAST_IDS:]) if ids else b""


def sketch(reply: bytes) -> bytes:
    return b"".join(_blocks(reply, len(reply), len(reply)))


def _blocks(text: bytes, stop: int, size: int) -> Iterator[bytes]:
    """Digests of the `size` bytes before `stop`, from the back. Each block adds an eighth to those before."""
    done = 0
    for reach in _reaches(size):
        yield crc32(text[max(0, stop - reach) : max(0, stop - done)]).to_bytes(4)[:_DIGEST_BYTES]
        done = reach


def _reaches(size: int) -> Iterator[int]:
    done = 0
    while done < size:
        yield (done := min(size, max(_FIRST_BLOCK, done + done // 8)))


def stem(prompt: bytes) -> bytes:
    """The size and a digest of the prompt less its opener."""
    size = start_of_last(prompt, len(prompt), OPENER_IDS)
    return size.to_bytes(_SIZE_BYTES) + rows.prefix_digests(prompt, [size])[size][: Gist.BYTES]


def asked(prompt: bytes) -> bytes:
    """The last ids before its opener, which are those of the turn that is to be answered."""
    stop = start_of_last(prompt, len(prompt), OPENER_IDS)
    return prompt[start_of_last(prompt, stop, _ASKED_IDS) : stop]


def asked_sketch(prompt: bytes) -> bytes:
    stop = start_of_last(prompt, len(prompt), OPENER_IDS)
    return b"".join(_blocks(prompt, stop, min(stop, _ASKED_BYTES)))


def start_of_last(text: bytes, stop: int, count: int) -> int:
    """Where the last `count` ids before `stop` begin."""
    ids = text[max(0, stop - _ID_BYTES * count) : stop].split(b",")[-count - 1 : -1]
    return stop - len(ids) - sum(map(len, ids))


def _stem_size(call: SentReply) -> int:
    return int.from_bytes(call.mark.stem[:_SIZE_BYTES])


def with_stem_of(prompt: bytes, calls: list[SentReply]) -> tuple[SentReply | None, int]:
    """The call whose turns the prompt has and goes beyond, and where they end."""
    stems = [(_stem_size(call), call) for call in _latest(calls)]
    digests = rows.prefix_digests(prompt, [size for size, _ in stems if size])
    found = [
        (call, size)
        for size, call in reversed(stems)
        if size in digests and digests[size].startswith(call.mark.stem[_SIZE_BYTES:])
        if prompt.count(b",", size) >= OPENER_IDS + LEAST_IDS
    ]
    return max(found, key=lambda each: each[1], default=(None, 0))


def last_in(
    prompt: bytes, start: int, calls: list[SentReply], after: SentReply | None, asked: int
) -> SentReply | None:
    """The reply that comes last in the rest of the prompt.

    With `after`, which the prompt starts with, it is one that descends from that. It then costs a link, so
    the prompt must have all of its last ids. Some call had the prompt as far as `asked`, so what lies there
    was no discarded reply, but at most an example like one.
    """
    thread, layout = _thread_from(after, calls)[1:] if after else calls, _Layout(prompt, calls)
    rooted = set[str]()  # A thread that began after the checkpoint says little: the agent may begin it again.
    for call in calls:
        if not call.discarded or not rooted.isdisjoint(call.after):
            rooted.add(call.id)
    thread = thread if after else [call for call in thread if call.id in rooted]
    asked_to, whole_to = (p.size for p in decode_basis(after.basis[1:]).prefixes[-2:]) if after else (0, 0)
    header = header_at(prompt, asked_to)
    # If a call's prompt ends at `start`, its reply belongs between there and the next header.
    opening = header_at(prompt, start) if start > whole_to else b""
    next_turn = prompt.find(opening, start) if opening else 0

    def is_only_alike(call: SentReply) -> bool:
        """What lies there is more likely that call's reply with an edit, unless it is all this one's."""
        end, task = layout.end_of(call, start, len(prompt)), call.mark.asked
        if call.root and task and prompt.count(task) == 1 and 0 < end - prompt.find(task) <= len(task):
            return True  # It ends like the task that it answered.
        if end > next_turn:
            return False
        return call.discarded or _depth(call, prompt, end) < len(list(_blocks(prompt, end, end - start))) - 1

    def is_there(call: SentReply, at: int) -> bool:
        begin = max(start, asked) if call.discarded else start
        is_short = call.mark.last_ids.count(b",") <= _LAST_IDS
        if is_short and header:
            if prompt.find(header + call.mark.last_ids[-rows.reply_size(call.basis) :], begin - 1) >= 0:
                return True
            # Its header may have been another. But what only a header follows is the end of an observation.
            end = 0 if call.discarded else prompt.find(call.mark.last_ids, begin - 1) + 1
            return bool(end) and not prompt.endswith(prompt[end + len(call.mark.last_ids) - 2 :], 0, asked_to)
        if is_short and not after and at >= SOUGHT_REPLIES:
            return False
        wholly = bool(after) or call.discarded or at >= SOUGHT_REPLIES
        return bool(layout.end_of(call, begin, len(prompt), wholly=wholly))

    found, whole = list[SentReply](), True
    for discarded in False, True:
        sought = [call for call in reversed(thread) if call.mark.last_ids and call.discarded == discarded]
        most = max(SOUGHT_REPLIES, _SEARCHED_BYTES // (len(prompt) - start + 1))
        whole &= len(sought) <= most and len(thread) < limits.THREAD_CALLS
        found += islice(
            (call for at, call in enumerate(sought[:most]) if is_there(call, at) and not is_only_alike(call)),
            SOUGHT_REPLIES,
        )
    if after and not found and not whole:
        raise TooMany
    return layout.likeliest(found) if len(found) > 1 else next(iter(found), None)


def far_back(prompt: bytes, calls: list[SentReply]) -> SentReply | None:
    """A reply with few ids left, from before the latest calls, which may all be another thread's.

    It must follow the turn that it answered, or be whole behind the id that ends a prompt.
    """
    layout, last_id = _Layout(prompt, calls), header_at(prompt, len(prompt), [1])

    def is_there(call: SentReply) -> bool:
        if not (end := layout.end_of(call, 0, len(prompt))):
            return False
        size, asked = rows.reply_size(call.basis), call.mark.asked
        whole = size < len(call.mark.last_ids) and last_id + call.mark.last_ids[-size:] in prompt
        return whole or (bool(asked) and prompt.find(asked, 0, end - 1) >= 0)

    present = [call for call in reversed(calls) if call.mark.last_ids and not call.discarded]
    sought = present[SOUGHT_REPLIES : _SEARCHED_BYTES // len(prompt)]
    found = list(islice(filter(is_there, sought), SOUGHT_REPLIES))
    return layout.likeliest(found) if found else None


def had(call: SentReply, prompt: bytes, start: int, end: int) -> bool:
    """Whether that part of the prompt was in this call's too, as far back as its sketch goes."""
    stop, own = _stem_size(call), call.mark.asked_sketch
    size = min(stop, _ASKED_BYTES)
    blocks = zip(_blocks(prompt, stop, size), pairwise([0, *_reaches(size)]), strict=True)
    same = [
        own.startswith(block, at * _DIGEST_BYTES)
        for at, (block, (done, reach)) in enumerate(blocks)
        if stop - reach < end and start < stop - done
    ]
    return end <= stop and bool(same) and all(same)


def header_at(prompt: bytes, end: int, counts: Iterable[int] = range(HEADER_IDS, 0, -1)) -> bytes:
    """The ids that end both this prompt and an earlier one that it has up to `end`. They open a reply."""
    tails = (b"," + prompt[start_of_last(prompt, end, count) : end] for count in counts if end)
    return next((tail for tail in tails if prompt.endswith(tail)), b"")


def ending_like(discarded: SentReply, calls: list[SentReply]) -> SentReply | None:
    """A call of this timeline's with a longer history, of which that call's may be what a window keeps."""
    known, continued = {call.id: call for call in calls}, {id for call in calls for id in call.after}

    def turns(call: SentReply) -> list[tuple[bytes, bytes]]:
        marks = (each.mark for each in islice(_ancestry(call, known), SOUGHT_REPLIES))
        return [(mark.asked, mark.sketch) for mark in marks]

    own, ends = turns(discarded), (c for c in _latest(calls) if not (c.inherited or c.id in continued))
    return next((c for c in ends if c.mark.size > discarded.mark.size and turns(c)[: len(own)] == own), None)


def _ancestry(call: SentReply | None, known: dict[str, SentReply]) -> Iterator[SentReply]:
    while call:
        yield call
        call = known.get(call.after[-1]) if call.after else None


def surely_has(prompt: bytes, call: SentReply, calls: list[SentReply]) -> bool:
    """Whether the prompt has all of this discarded reply, and no other could account for that."""
    ids, size = call.mark.last_ids, rows.reply_size(call.basis)
    depth = _depth(call, prompt, end := prompt.rfind(ids) + len(ids))
    if size < len(ids) or depth < len(list(_blocks(prompt, end, size))):
        return False
    alike = (other for other in calls if not other.discarded and other.mark.last_ids == ids)
    return all(_depth(other, prompt, end) + _SURE_BLOCKS < depth for other in alike)


def _latest(calls: list[SentReply]) -> list[SentReply]:
    return [call for call in calls if call.mark.stem and not call.discarded][-SOUGHT_REPLIES:]


def _thread_from(first: SentReply, calls: list[SentReply]) -> list[SentReply]:
    """Another thread's reply, such as a sub-agent's report, is only a turn of this one."""
    thread = {first.id: first}
    for call in calls:
        if not thread.keys().isdisjoint(call.after):
            thread[call.id] = call
    return [*thread.values()]


class _Layout:
    """Where replies lie in one prompt."""

    def __init__(self, prompt: bytes, calls: list[SentReply]) -> None:
        self._prompt, self._calls = prompt, {call.id: call for call in calls}
        self._found: dict[tuple[bytes, int, int], int] = {}
        self._depths: dict[tuple[str, int], int] = {}

    def end_of(self, call: SentReply, start: int, stop: int, *, wholly: bool = False) -> int:
        """Where its last ids last end in that part, or 0. Without its reasoning, it may have only a few."""
        ids = call.mark.last_ids
        if (end := self._end(ids, start, stop)) or wholly:
            return end
        return self._end(b"," + b",".join(ids.split(b",")[-LEAST_IDS - 1 :]), start, stop)

    def _end(self, ids: bytes, start: int, stop: int) -> int:
        if (ids, start, stop) not in self._found:
            at = self._prompt.rfind(ids, max(start - 1, 0), stop)
            self._found[ids, start, stop] = at + len(ids) if at >= 0 else 0
        return self._found[ids, start, stop]

    def likeliest(self, calls: list[SentReply]) -> SentReply:
        """Of these, the latest first."""
        lines = [list(islice(self._line(call), SOUGHT_REPLIES)) for call in calls]
        horizon = sorted({end for line in lines for _, end in line})[-SOUGHT_REPLIES:][0]
        scores = []
        for line in lines:
            near, far = self._follows_its_turn(line)
            scores.append((self._agreement(line, horizon) + near, far))
        latest, *tied = (call for call, score in zip(calls, scores, strict=True) if score == max(scores))
        # The replies all read the same. A prompt with one for each call but the last is that of a restored
        # agent which lacks the last. With no restore, it is more likely a window that has just filled.
        before = next((call for call in tied if call.id in latest.after), None)
        if before and latest.inherited and self._has_all(before) and not self._has_all(latest):
            return before
        return latest

    def _line(self, last: SentReply) -> Iterator[tuple[SentReply, int]]:
        """It and its ancestors, each with where it ends, or with 0."""
        stop = len(self._prompt)
        for call in _ancestry(last, self._calls):
            if call.mark.last_ids:
                yield call, (end := self.end_of(call, 0, stop))
                stop = end - 1 if end else stop

    def _follows_its_turn(self, line: list[tuple[SentReply, int]]) -> tuple[int, int]:
        """How much of the turn that its first call answered lies between that reply and the one before.

        First of its last ids, and then of all that came before, which only breaks a tie.
        """
        (call, end), earlier = line[0], next((end for _, end in line[1:] if end), 0)
        farthest = end - rows.reply_size(call.basis) - _ID_BYTES * OPENER_IDS
        start, asked = max(earlier, farthest), call.mark.asked
        parts = (
            asked[start_of_last(asked, len(asked), count) :]
            for count in (LEAST_IDS, _ASKED_IDS // 2, _ASKED_IDS)
        )
        stop = start_of_last(self._prompt, end, LEAST_IDS)
        ends = [self._end(part, start - len(part) + 1, stop) if part else 0 for part in parts]
        far = _agreeing(call.mark.asked_sketch, _blocks(self._prompt, ends[-1], min(ends[-1], _ASKED_BYTES)))
        return sum(map(bool, ends)), far

    def _has_all(self, call: SentReply) -> bool:
        return all(end for _, end in self._line(call))

    def _agreement(self, line: list[tuple[SentReply, int]], horizon: int) -> int:
        """With the prompt from `horizon` on. A missing reply counts against it if an older one is there."""
        score = missing = 0
        for call, end in line:
            if not end:
                missing += 1
            elif end >= horizon:
                if (call.id, end) not in self._depths:
                    self._depths[call.id, end] = _depth(call, self._prompt, end)
                score, missing = score + 2 + self._depths[call.id, end] - missing, 0
        return score


def _depth(call: SentReply, prompt: bytes, stop: int) -> int:
    """How much of the reply the prompt has before `stop`, in blocks."""
    size, own = rows.reply_size(call.basis), call.mark.sketch
    blocks = _blocks(prompt, stop, size)
    if not own:  # Earlier releases kept a digest of the whole.
        whole = sha256(prompt[max(0, stop - size) : stop]).digest()[: Gist.BYTES] == call.mark.all_ids
        return whole * len(list(blocks))
    return _agreeing(own, blocks)


def _agreeing(sketch: bytes, blocks: Iterator[bytes]) -> int:
    same = (sketch.startswith(block, at * _DIGEST_BYTES) for at, block in enumerate(blocks))
    return sum(takewhile(bool, same))
