"""Which replies a request has whole, and which of them nobody else could have written."""

import pytest

from rollbook.core.commands import Replies, SentReply
from rollbook.wire import rows
from rollbook.wire.dialects.chat_dialect import Chat
from rollbook.wire.engine_answer import Generation
from rollbook.wire.fingerprints import token_lineage
from rollbook.wire.fingerprints.transcript import Bookmarks, Place
from tests.wire.samples import assistant, call, generation, request, understood, user

REPLY = list(range(100, 130))


def digest_after(reply, logprobs=(-30.0,), history=()):
    made = generation(reply, tokens=range(len(logprobs)), logprobs=logprobs)
    return request([*history, user("Go.")]).history_digest(made)


def is_echoed(reply, sent_back):
    return digest_after(reply).whole[0] in request([user("Other."), sent_back, user("Next.")]).echoes


def test_only_a_whole_reply_in_an_assistants_turn_is_an_echo():
    reply = assistant("One two.", call("a"), reasoning_content="Hm.")
    assert is_echoed(reply, assistant("One two.\n", call("renamed")))
    assert not is_echoed(reply, assistant("One two."))
    assert not is_echoed(reply, assistant("One", call("a")))
    assert not is_echoed(assistant("One two."), user("One two."))


def test_a_bookmark_keeps_the_echoes_of_the_last_eight_replies():
    place, messages, wholes = Place(Bookmarks(), "r"), [user("Go.")], ()
    for reply in map(assistant, "abcdefghijk"):
        messages += reply, user("Next.")
        wholes += digest_after(reply).whole
        assert understood(Chat, {"messages": messages}, place=place)[1].echoes == wholes[-8:]
    assert request(messages).echoes == wholes[-8:]


def test_a_reply_is_telling_past_32_bits_unless_its_own_prompt_had_it():
    reply = assistant("Yes.")
    assert [digest_after(reply, [each, each]).telling for each in (-11.0, -11.2)] == [False, True]
    assert not digest_after(reply, history=[reply]).telling


def test_reasoning_does_not_make_a_likely_answer_telling():
    reply = assistant("All done.", reasoning_content="A long and unlikely thought.")
    assert not digest_after(reply, [-9.0] * 6 + [-0.1] * 10).telling
    assert digest_after(reply, [-0.1] * 6 + [-9.0] * 4).telling


@pytest.mark.parametrize("text", ["狐狸跳过了懒狗", '{"a":[1,2],"b":"cde"}'])
def test_an_answer_with_no_spaces_counts_all_of_its_tokens_and_no_others(text):
    reply, size = assistant(text, reasoning_content="Hm."), len(text.encode())  # Each token is one byte.
    assert digest_after(reply, [-0.1] * 6 + [-1.1] * size + [0]).telling
    assert not digest_after(reply, [-9.0] * 6 + [-1.0] * size + [0]).telling


def echoes_of_ids(prompt, *, asked=(1, 2), logprob=-1.0, finish="stop", discarded=False):
    completion = {"choices": [{"finish_reason": finish}]}
    made = Generation(completion, rows.ids_text(list(asked)), REPLY, [logprob] * len(REPLY))
    history_digest, basis = token_lineage.history_digest(made), rows.pack(b"{}", b"{}", made, None)[0]
    known = Replies([SentReply("a", history_digest, basis, True, discarded)])
    return token_lineage.read(b"", rows.ids_text(prompt), known)[1] == history_digest.whole


def test_a_prompt_of_ids_echoes_only_a_whole_reply():
    assert echoes_of_ids([7, *REPLY, 8])
    assert echoes_of_ids([7, *REPLY, 8, *REPLY[1:], 9])
    assert not echoes_of_ids([7, *REPLY[1:], 8])
    assert not echoes_of_ids([7, *REPLY[:-1], 8])
    assert not echoes_of_ids([7, 9100, *REPLY[1:], 8])


@pytest.mark.parametrize(
    "how", [{"finish": "length"}, {"logprob": -0.5}, {"asked": [1, *REPLY, 2]}, {"discarded": True}], ids=str
)
def test_ids_that_were_cut_likely_copied_or_discarded_are_no_echo(how):
    assert not echoes_of_ids([7, *REPLY, 8], **how)
