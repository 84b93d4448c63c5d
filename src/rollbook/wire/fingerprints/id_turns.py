"""Whether a prompt of token ids has a turn of the model's, where no reply is found in it.

A loop may have cut that reply, so that only the template's ids around it are left. The template is not known.
But each prompt ends in the *header* that opens the model's turn, and a whole reply in the *end token*.
"""

from rollbook.core.basis import decode_basis
from rollbook.core.commands import SentReply
from rollbook.wire import rows
from rollbook.wire.fingerprints import changed_ids
from rollbook.wire.fingerprints.changed_ids import HEADER_IDS, LEAST_IDS, OPENER_IDS, header_at, start_of_last

_LONG_HEADER_IDS, _CLOSING_IDS = 5, 16


def has_later_reply(prompt: bytes, call: SentReply, calls: list[SentReply]) -> bool:
    """Whether a whole turn follows this reply, and may be that of a call which has gone on from it."""
    if not (children := [each for each in calls if call.id in each.after and not each.discarded]):
        return False
    asked_to, whole_to = (p.size for p in decode_basis(call.basis[1:]).prefixes[-2:])
    end_token = b"," + prompt[start_of_last(prompt, whole_to, 1) : whole_to]
    last_end = prompt.rfind(end_token) + 1
    # The longest header may begin with text, such as a reminder, which a pruned turn has lost.
    headers = [header_at(prompt, asked_to, range(_LONG_HEADER_IDS, HEADER_IDS, -1))]
    closing = header_at(prompt, asked_to, range(_CLOSING_IDS, 0, -1))
    if end_token in closing[:-1]:  # Every turn ends in it, and the header is what follows.
        headers.append(closing[closing.rindex(end_token, 0, -1) :])
    elif end_token not in closing and _ended_by_itself(call, end_token, calls):  # Only the model's turns do.
        last_id = header_at(prompt, asked_to, [1])
        headers.append(last_id if last_id and last_id in prompt[whole_to:last_end] else b",")
    starts = [at + len(h) for h in headers if h and (at := prompt.rfind(h, whole_to, last_end)) >= 0]
    return bool(starts) and not all(changed_ids.had(each, prompt, whole_to, min(starts)) for each in children)


def _ended_by_itself(call: SentReply, end_token: bytes, calls: list[SentReply]) -> bool:
    """A reply that a stop string or a limit ended has no end token, and any text may have its last id."""
    alike = [
        each.mark.last_ids.endswith(end_token) for each in calls if each is not call and each.mark.last_ids
    ]
    return 2 * sum(alike) >= len(alike) and not rows.may_have_ended_at_stop(call.basis)


def only_adds_a_turn(prompt: bytes, call: SentReply) -> bool:
    """Whether a prompt that has this call's turns goes on with another's, where the reply belongs."""
    asked = decode_basis(call.basis[1:]).prefixes[-2]
    for count in range(OPENER_IDS + 1):
        last = prompt[start_of_last(prompt, len(prompt), count) :]
        at = asked.size - len(last)
        if asked.digest in rows.prefix_digests(prompt[:at] + last, [asked.size], call.basis[:1]).values():
            parting = _Parting(prompt, at, last, call)
            return parting.is_at_a_role() or parting.has_no_end_token()
    return False


def begins_anew(prompt: bytes, calls: list[SentReply]) -> bool:
    """Whether only first prompts have been answered, and this one has none of their replies."""
    tail = start_of_last(prompt, len(prompt), OPENER_IDS + LEAST_IDS)
    header = b"," + prompt[start_of_last(prompt, len(prompt), HEADER_IDS) :]

    def lacks(call: SentReply) -> bool:
        if (at := prompt.find(call.mark.asked, 0, tail)) < 0:
            return prompt.find(header, 0, tail) < 0
        at, last = at + len(call.mark.asked), prompt[start_of_last(prompt, len(prompt), OPENER_IDS) :]
        while last and prompt.startswith(id := _id_at(last, 0), at):
            at, last = at + len(id), last[len(id) :]
        return _Parting(prompt, at, last, call).is_at_a_role()

    return all(call.root and call.mark.asked and lacks(call) for call in calls if not call.discarded)


class _Parting:
    """A call's prompt agrees with this one up to `at`, and then had the ids that are `last` in both.

    Those may be an opener, such as `<think>`, which a past turn lacks. Or they name the model, and this
    prompt has another's turn there.
    """

    def __init__(self, prompt: bytes, at: int, last: bytes, call: SentReply) -> None:
        self._call, self._last, ids = call, last, call.mark.last_ids
        self._before, self._rest, self._next = b"," + prompt[:at], prompt[at - 1 :], _id_at(prompt, at)
        self._kept = header_at(prompt[: len(prompt) - len(last)], at, range(HEADER_IDS + 1, 0, -1)) or b","
        """The part of the header that both have there."""
        end = start_of_last(ids, len(ids), 1)
        self._words, self._end_token = ids[start_of_last(ids, len(ids), LEAST_IDS) - 1 : end], ids[end - 1 :]

    def is_at_a_role(self) -> bool:
        """Where every turn ends in the end token, a reply and what answers it would have one each."""
        if not (self._last and self._end_token and self._end_token in self._kept):
            return False
        turns, between = self._rest.count(self._end_token), self._kept[self._kept.rindex(self._end_token) :]
        return turns == 1 or (turns == self._rest.count(between) and self._is_in_past_turns())

    def has_no_end_token(self) -> bool:
        """A loop may drop that from a reply, so there must be a sign of another's turn as well."""
        before, rest, following = self._before, self._rest, self._next
        if self._end_token in rest or (self._words.count(b",") == LEAST_IDS and self._words in rest):
            return False
        if self._last and self._is_in_past_turns():
            return True
        if self._call.after:
            return self._end_token + following in before
        earlier = before.count(b"," + following)
        if not (earlier and rest.count(b"," + following) == 1):
            return False
        if self._last:  # It begins a turn of the first prompt's, and no header comes before it.
            return self._kept[1:].count(b",") <= HEADER_IDS
        closer = self._kept[start_of_last(self._kept, len(self._kept), 1) - 1 :]
        return before.count(closer) == earlier and rest.count(closer) == 1  # A pair, as with `[INST]`.

    def _is_in_past_turns(self) -> bool:
        return self._kept + _id_at(self._last, 0) in self._before


def _id_at(text: bytes, start: int) -> bytes:
    return text[start : text.find(b",", start) + 1]
