"""Which call a request goes on from, through the real fingerprints, when its harness changes the history."""

from itertools import product
from random import Random

import pytest
from msgspec.structs import replace

from rollbook.core import commands, limits
from rollbook.core.call import RESET, TAKEN, UNSENT, Stamp
from rollbook.core.request import CallRequest, Receipt, Sender, ToolMark, mark_name
from rollbook.core.shard.inference import parents
from rollbook.core.shard.state import tombstones
from rollbook.wire import rows
from rollbook.wire.chat import ChatRequest
from rollbook.wire.engine_answer import Generation
from rollbook.wire.fingerprints.token_lineage import digests_at
from rollbook.wire.token_request import TokenRequest
from tests.core.shard import Run, history_digest
from tests.habits.parrot import system
from tests.wire.samples import assistant, call, user

FIRST, SECOND = [*range(100, 140)], [*range(100, 140), 1, 2, 3, 50, 51]


class TurnedAway(Exception):
    pass


def serve(
    run,
    id,
    fingerprint,
    history_digest,
    basis=b"",
    outcome=TAKEN,
    key=None,
    parent=None,
    *,
    held=False,
    **fields,
):
    request = CallRequest("r", fingerprint, key, parent=parent, **fields)
    answer = run.ask(commands.Arrive(id, request, run.epoch))
    if isinstance(answer, commands.Refused):
        raise TurnedAway(answer.code)
    assert isinstance(answer, commands.Generate)
    run.ask(commands.Record("r", id, commands.Draft(history_digest, basis, b"row"), Stamp(run.epoch, held)))
    run.ask(commands.Settle("r", id, outcome, "test"))
    return run.book.branch("r").calls[id].parent


def chat(run, id, messages, reply=None, *, prefill=None, follows=None, outcome=TAKEN, **how):
    """The reply is the call's id, unless it is given."""
    more = {"messages": [*messages, assistant(prefill)], "continue_final_message": True} if prefill else {}
    request = ChatRequest({"messages": messages} | more, follows=follows)
    message = reply if isinstance(reply, dict) else assistant(reply or id)
    ids = [2] * (len((message.get("content") or "").split()) + 1)
    made = Generation({"choices": [{"message": message}]}, b"1,", ids, [-1.0] * len(ids))
    basis = rows.pack(b"{}", b"{}", made, None)[0]
    return serve(run, id, request.fingerprint, request.history_digest(made), basis, outcome, **how)


def tokens(run, id, prompt, reply, key=None, parent=None, outcome=TAKEN, **how):
    made = Generation({"choices": [{}]}, rows.ids_text(prompt), reply, [-1.0] * len(reply))
    request = TokenRequest({}, made.prompt)
    if (known := run.ask(commands.ListReplies("r"))).sizes is not None:
        known = run.ask(commands.ListReplies("r", digests_at(made.prompt, known.sizes)))
    request.link(known, parent)
    basis = rows.pack(b"{}", b"{}", made, None)[0]
    return serve(
        run, id, request.fingerprint, request.history_digest(made), basis, outcome, key, parent, **how
    )


def said(run, kind, id, turns, reply, **how):
    if kind == "messages":
        return chat(run, id, [(user, assistant)[at % 2](turn) for at, turn in enumerate(turns)], reply, **how)
    text = "".join(f"<{('user', 'model')[at % 2]}>{turn}$" for at, turn in enumerate(turns))
    return tokens(run, id, [*f"{text}<model>".encode()], [*f"{reply}$".encode()], **how)


def shell(id, command):
    return assistant(None, call(id, "run", f'{{"command": "{command}"}}'))


@pytest.mark.parametrize("run", ["ledger", "indexed"], indirect=True)
@pytest.mark.parametrize("cut_reply", ["unconfirmed", "discarded", "delivered"])
@pytest.mark.parametrize("sent", ["The cause is", "The cause"])
def test_a_trimmed_reply_is_not_taken_for_a_prefill_after_a_restore(run, cut_reply, sent):
    chat(run, "a", [user("q")])
    before, history = run.seal(), [user("q"), assistant("a"), user("output")]
    chat(run, "b", history, "The cause is ", outcome=RESET if cut_reply == "unconfirmed" else TAKEN)
    run.restore(before if cut_reply == "discarded" else run.seal())
    assert chat(run, "rest", history, prefill=sent).link == "unresolved"


@pytest.mark.parametrize("held", [False, True], ids=["discarded", "owed"])
@pytest.mark.parametrize(("sender", "parent"), [(Sender(2, 1, "new"), "a"), (None, None)], ids=["new", "old"])
class TestAReplyThatOnlyAnOldAgentCanHaveEdited:
    def test_beside_another_prefill(self, held, sender, parent):
        chat(run := Run("ledger"), "a", [user("q")])
        scope, history = None if held else run.seal(), [user("q"), assistant("a"), user("output")]
        chat(run, "b", history, prefill="[3 s]", held=held)
        run.restore(scope or run.seal())
        assert chat(run, "c", history, prefill="[9 s]", sender=sender).id == parent

    def test_beside_a_longer_prompt_of_ids(self, held, sender, parent):
        tokens(run := Run("ledger"), "a", FIRST, [1, 2, 3])
        scope = None if held else run.seal()
        tokens(run, "b", SECOND, [4, 5, 6], held=held)
        run.restore(scope or run.seal())
        assert tokens(run, "c", [*SECOND, 51], [7], sender=sender).id == parent


@pytest.mark.parametrize("kept", [[4, 5], [4, 56], []])
def test_ids_that_go_on_from_an_edited_reply_are_not_verified_to_the_call_before(run, kept):
    tokens(run, "a", FIRST, [1, 2, 3])
    assert tokens(run, "b", SECOND, [4, 5, 6]).id == "a"
    run.round_trip()
    assert tokens(run, "unread", [*SECOND, *kept, 52], [7]).link == "unresolved"
    run.round_trip()
    tokens(run, "rerun", [*SECOND, *kept, 53], [8])
    assert tokens(run, "next", [*SECOND, *kept, 53, 8, 54], [9]).id == "rerun"


def test_ids_whose_new_turn_is_another_threads_reply_keep_their_parent(run):
    prompt = FIRST
    for n in range(4):
        reply, report = [*range(1000 * n, 1000 * n + 20), 2], [*range(500 + n, 520 + n), 2]
        assert tokens(run, f"main {n}", prompt, reply).id == (f"main {n - 1}" if n else None)
        tokens(run, f"helper {n}", [7, n, *FIRST], report)
        prompt = [*prompt, *reply, 60, *report, 61]


@pytest.mark.parametrize("run", ["ledger", "indexed"], indirect=True)
@pytest.mark.parametrize("kind", ["chat", "ids"])
def test_a_restore_does_not_decide_between_equal_replies(run, kind):
    def ask(id):
        return chat(run, id, [user("q")], "same") if kind == "chat" else tokens(run, id, FIRST, [1, 2, 3])

    ask("kept")
    scope = run.seal()
    ask("discarded")
    run.restore(scope)
    for id in "stale", "again":
        history = [user("q"), assistant("same"), user(id)]
        link = chat(run, id, history) if kind == "chat" else tokens(run, id, [*SECOND, len(id)], [4])
        assert (link.link, link.reason) == ("unresolved", "ambiguous")


def test_a_prefill_keeps_its_parent_in_a_rollout_too_long_for_its_links_to_be_explained(run, monkeypatch):
    monkeypatch.setattr(limits, "EXPLAINED_STEPS", 0)
    for n in range(70):
        chat(run, f"c{n}", [user(f"task {n}")])
    history = [user("task 69"), assistant("c69")]
    chat(run, "unread", [*history, user("1")], prefill="Thought:")
    run.round_trip()
    assert chat(run, "rerun", [*history, user("2")], prefill="Thought:").id == "c69"


def test_a_retry_of_ids_is_replayed_though_its_prompt_has_since_become_a_root(run):
    request = TokenRequest({}, rows.ids_text(FIRST))
    request.link(run.ask(commands.ListReplies("r")))
    run.ask(commands.Arrive("slow", CallRequest("r", request.fingerprint, b"1"), run.epoch))
    tokens(run, "another prompt", [9], [8])
    assert tokens(run, "second", FIRST, [1], key=b"2").link == "unresolved"
    made = Generation({}, request.prompt, [2], [-1.0])
    draft = commands.Draft(request.history_digest(made), rows.pack(b"{}", b"{}", made, None)[0], b"row")
    run.ask(commands.Record("r", "slow", draft, Stamp(run.epoch)))
    request.link(run.ask(commands.ListReplies("r")))
    retry = commands.Arrive("retry", CallRequest("r", request.fingerprint, b"2"), run.epoch)
    assert isinstance(run.ask(retry), commands.Replay)


def test_an_echo_does_not_turn_away_a_quote_of_a_present_reply(run):
    chat(run, "a", [user("q")], assistant("same") | {"reasoning_content": "at length"})
    for book in run.book, run.follower:
        book.rollouts["r"].echoes = tombstones.tombstone_of(book.rollouts["r"], set()).echoes
    history = [user("q"), assistant("same") | {"reasoning_content": "shortened"}, user("output")]
    assert chat(run, "b", history).detail == "reasoning_changed"


@pytest.mark.parametrize("unconfirmed", [False, True])
def test_a_turn_that_is_done_again_with_the_same_reply_is_verified(run, unconfirmed):
    before = run.seal()
    chat(run, "discarded", [user("q")], "same", outcome=RESET)
    run.restore(run.seal() if unconfirmed else before)
    chat(run, "redone", [user("q")], "same")
    run.round_trip()
    assert chat(run, "next", [user("q"), assistant("same"), user("output")]).id == "redone"


def test_a_changed_history_that_names_a_call_has_it_and_is_not_verified(run):
    chat(run, "a", [system("12:00"), user("q")])
    for id in "unread", "rerun":
        link = chat(run, id, [system(id), user("q"), assistant("a"), user(id)], follows="a")
        assert link.link == "unresolved"
        run.round_trip()
    run.declare(ending="finished", ack="rerun")
    assert run.trained() == {"a", "rerun"}


@pytest.mark.parametrize("kind", ["messages", "ids"])
def test_a_discarded_history_is_served_if_a_longer_one_of_this_life_ends_in_the_same_reply(kind):
    def ask(id, turns, reply):
        if kind == "messages":
            return chat(run, id, [(user, assistant)[at % 2](turn) for at, turn in enumerate(turns)], reply)
        return tokens(run, id, [*"$".join([*turns, "model:"]).encode()], [*f"{reply}$".encode()])

    scope, start = (run := Run("ledger")).seal(), "You are at the start."
    ask("discarded", [start], "up")
    run.restore(scope)
    ask("a", [start], "left")
    ask("b", [start, "model:left" if kind == "ids" else "left", start], "up")
    assert ask("c", [start, "model:up" if kind == "ids" else "up", "On."], "right").link == "unresolved"
    run.declare(ending="finished", ack="b")
    assert run.trained() == {"a", "b"}


@pytest.mark.parametrize("kind", ["messages", "ids"])
def test_a_whole_discarded_history_is_turned_away_though_its_last_turns_recur(kind):
    def go(name, replies):
        turns = ["Fix it."]
        for at, reply in enumerate(replies):
            said(run, kind, f"{name} {at}", turns, reply)
            turns += [reply, "The file was saved."]
        return turns

    scope = (run := Run("ledger")).seal()
    old = go("old", ["edit a", "pytest"])
    run.restore(scope)
    go("new", ["edit b", "pytest"])
    with pytest.raises(TurnedAway):
        said(run, kind, "stale", old, "rm")


def test_an_example_that_equals_a_discarded_reply_is_served(run):
    chat(run, "a", [user("q")])
    scope = run.seal()
    chat(run, "discarded", [user("Is it done?")], "Yes.")
    run.restore(scope)
    assert (
        chat(run, "side", [user("Is water wet?"), assistant("Yes."), user("Is fire?")]).link == "unresolved"
    )


@pytest.mark.parametrize(
    "echoed, parent",
    [
        (shell("x", "ls"), "a"),
        (shell("x", "cd /repo && ls"), "a"),
        (shell("y", "ls"), "lookalike"),
        (shell("z", "ls"), "lookalike"),
        (shell("x", "pwd"), None),
        (shell("x", "cd /etc && ls"), None),
    ],
)
def test_a_command_that_lost_its_cd_is_linked_by_its_id(run, echoed, parent):
    chat(run, "a", [user("q")], shell("x", "cd /repo && ls"))
    chat(run, "lookalike", [user("q")], shell("y", "ls"))
    run.round_trip()
    result = {"role": "tool", "tool_call_id": echoed["tool_calls"][0]["id"], "content": "ok"}
    assert chat(run, "next", [user("q"), echoed, result]).id == parent


@pytest.mark.parametrize("indexed", [False, True])
@pytest.mark.parametrize("seed", range(40))
def test_ids_get_the_same_links_in_a_rollout_too_long_to_be_listed(monkeypatch, seed, indexed):
    def links():
        random, run, found, known = Random(seed), Run("ledger"), [], [([n], []) for n in range(3)]
        scope = run.seal()
        for n in range(40):
            prompt, reply = random.choice(known[-random.choice([1, 4, 99]) :])
            reply = random.choice([reply] * 4 + [reply[1:], reply[:-1], []])
            prompt = [*prompt, *reply, *random.choice([[], [5], [6], [5, 6]])]
            if random.random() < 0.15:
                prompt[random.randrange(len(prompt))] = 0
            reply = random.choice([[], [5], [5, 6], [*range(n, n + 14)], [n, *range(14)]])
            try:
                link = tokens(run, f"c{n}", prompt, reply, key=bytes([n + 1]))
                found.append((link.link, link.id, link.reason))
                known.append((prompt, reply))
            except TurnedAway as refusal:
                found.append(str(refusal))
            except AssertionError:
                return found  # It is the repeat of a restored call.
            if random.random() < 0.1:
                scope = run.seal() if random.random() < 0.5 else run.restore(scope) or scope
        return found

    listed = links()
    monkeypatch.setattr(limits, "TOKEN_PARENTS", 0)
    monkeypatch.setattr("rollbook.core.shard.state.branch.SCANNED_CALLS", 0 if indexed else 64)
    assert links() == listed


@pytest.mark.parametrize("kind", ["messages", "ids"])
def test_a_reply_that_was_cut_to_equal_the_discarded_one_is_served(kind):
    scope = (run := Run("ledger")).seal()
    for reply in "look", "leave":
        said(run, kind, reply, ["q"], reply)
    run.restore(scope)
    said(run, kind, "redone", ["q"], "look, and I see a key")
    assert said(run, kind, "next", ["q", "look", "A table."], "take").link == "unresolved"
    with pytest.raises(TurnedAway):
        said(run, kind, "old", ["q", "leave", "A door."], "open")


@pytest.mark.parametrize("kind", ["messages", "ids"])
def test_a_new_key_is_served_whatever_edit_made_its_reply_equal_the_discarded_one(kind):
    scope, new = (run := Run("ledger")).seal(), Sender(2, 1, "new")
    said(run, kind, "discarded", ["q"], "left")
    run.restore(scope)
    said(run, kind, "redone", ["q"], "I go left", sender=new)
    assert said(run, kind, "next", ["q", "left", "A table."], "take", sender=new).link == "unresolved"


def test_a_cut_reply_of_ids_behind_a_pruned_result_is_verified_to_no_ancestor():
    run, start = Run("ledger"), [*FIRST, 3, 20, 21, 2]
    tokens(run, "first", [*FIRST, 3], [20, 21, 2])
    tokens(run, "cut", [*start, 50, 3], [30, 31, 32, 33, 2])
    assert tokens(run, "next", [*start, 0, 3, 30, 31, 2, 51, 3], [1]).id is None


@pytest.mark.parametrize("length", [2, 6])
def test_a_short_reply_of_ids_behind_a_pruned_result_is_verified_to_no_ancestor(length):
    run, white, black, moves = Run("ledger"), [8, 9], [7, 9], [[*range(n, n + length)] for n in (20, 40)]
    tokens(run, "a", [*FIRST, *white], moves[0])
    start = [*FIRST, *white, *moves[0]]
    tokens(run, "b", [*start, 60, *black], moves[1])
    assert tokens(run, "c", [*start, 0, *black, *moves[1], 61, *white], [1]).link == "unresolved"


@pytest.mark.parametrize("listed", [4096, 0])
@pytest.mark.parametrize(
    "rest", [[0, 102, 2, 51], [0, 102, 51], [52]], ids=["pruned", "no end token", "a fork"]
)
@pytest.mark.parametrize("named", [None, "a"])
def test_ids_past_a_reply_that_others_went_on_from_are_verified_only_if_they_name_it(
    monkeypatch, listed, rest, named
):
    monkeypatch.setattr(limits, "TOKEN_PARENTS", listed)
    tokens(run := Run("ledger"), "a", FIRST, [1, 2])
    for n in range(2, 50):
        tokens(run, f"sample {n}", [*FIRST, 1, 2, 50], [100 + n, 2])
    assert tokens(run, "next", [*FIRST, 1, 2, *rest], [1], parent=named).id == named
    run.declare(ending="finished", ack="next")
    assert run.trained() == {"a", "next"}


@pytest.mark.parametrize(
    "had",
    [
        "x",
        pytest.param(
            "a", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="Both send the same.")
        ),
    ],
)
def test_ids_beside_an_unconfirmed_call_are_verified_just_if_their_agent_lacks_it(run, had):
    """Its agent pruned a result and kept the reply 51, or never got that and its tool now prints 0, 51."""
    tokens(run, "a", FIRST, [1, 2])
    tokens(run, "x", [*FIRST, 1, 2, 50], [51], outcome=RESET)
    run.round_trip()
    link = tokens(run, "next", [*FIRST, 1, 2, 0, 51, 52], [7])
    assert link.link == ("unresolved" if had == "x" else "verified")


@pytest.mark.parametrize("had", ["x", "a"])
def test_with_receipts_such_ids_lose_no_turn_and_gain_no_row(run, had):
    """Their link stays unresolved, since an agent that left a stream unread may have its start."""
    tokens(run, "a", FIRST, [1, 2], by_receipt=True)
    tokens(run, "x", [*FIRST, 1, 2, 50], [51], outcome=RESET, by_receipt=True)
    run.round_trip()
    word = {"sender": Sender(2, 1, "new"), "receipts": (Receipt(1, "x", read=had == "x"),)}
    assert not tokens(run, "next", [*FIRST, 1, 2, 0, 51, 52], [7], by_receipt=True, **word).id
    run.declare(ending="finished", ack="next")
    assert {"a", "next"} <= run.trained() <= {"a", had, "next"}
    assert set(run.checkpoint(run.epoch)) == {"a", had, "next"}


@pytest.mark.parametrize(("key", "parent"), [(b"key", "a"), (None, None)])
def test_a_retry_of_ids_keeps_its_link_just_if_its_key_shows_it_to_be_older_than_another_branch(
    run, key, parent
):
    tokens(run, "a", FIRST, [1, 2])
    assert tokens(run, "dropped", [*FIRST, 1, 2, 60], [7], key, outcome=UNSENT, retry=0).id == "a"
    tokens(run, "branch", [*FIRST, 1, 2, 50], [51])
    assert tokens(run, "retry", [*FIRST, 1, 2, 60], [7], key, retry=1).id == parent
    run.declare(ending="finished", ack="retry")
    assert run.trained() == {"a", "retry"}


@pytest.mark.parametrize("named", [None, "a"])
def test_ids_beside_an_unconfirmed_call_prove_their_start_and_are_verified_if_they_name_it(run, named):
    tokens(run, "a", FIRST, [1, 2])
    tokens(run, "x", [*FIRST, 1, 2, 50], [51], outcome=RESET)
    run.round_trip()
    assert tokens(run, "next", [*FIRST, 1, 2, 60], [7], parent=named).id == named
    run.declare(ending="finished", ack="next")
    assert run.trained() == {"a", "next"}


LONG = "I had better look around this room first, since the key may be anywhere. " * 9


@pytest.mark.parametrize("kind", ["messages", "ids"])
@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("short", ["look", LONG], ids=["a word", "a page"])
def test_a_history_that_equals_one_draw_after_a_cut_is_verified_to_neither(run, kind, order, short):
    for id, reply in [("long", f"{short}, and I see a key"), ("short", short)][::order]:
        said(run, kind, id, ["q"], reply)
    run.round_trip()
    link = said(run, kind, "next", ["q", short, "A table."], "take")
    assert (link.reason, link.candidates, run.trained()) == ("ambiguous", ("long", "short"), set())


@pytest.mark.parametrize("kind", ["messages", "ids"])
@pytest.mark.parametrize(
    "short",
    [
        "read",
        "abandoned",
        pytest.param(
            "lost",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="A cut of the longer one sends the same."
            ),
        ),
    ],
)
def test_a_draw_in_doubt_with_which_a_longer_one_begins_is_a_row_just_if_it_was_read(run, kind, short):
    said(run, kind, "long", ["q"], "look, and I see a key")
    said(run, kind, "short", ["q"], "look", outcome=RESET)
    run.declare(abandon=short == "abandoned")
    assert said(run, kind, "next", ["q", "look", "A table."], "take").reason == "ambiguous"
    assert (run.fates()["short"] == "delivered") == (short == "read")


@pytest.mark.parametrize("kind", ["messages", "ids"])
@pytest.mark.parametrize("read", [False, True])
def test_such_a_draw_waits_for_the_receipt_of_a_client_that_gives_them(run, kind, read):
    said(run, kind, "long", ["q"], "look, and I see a key")
    said(run, kind, "short", ["q"], "look", outcome=RESET)
    word = {"by_receipt": True, "receipts": (Receipt(1, "short", 1, read),)[:read]}
    assert said(run, kind, "next", ["q", "look", "A table."], "take", **word).reason == "ambiguous"
    assert (run.fates()["short"] == "delivered") == read


@pytest.mark.parametrize("kind", ["messages", "ids"])
@pytest.mark.parametrize("said_by", [None, "its image", "an old agent"])
def test_after_a_restore_such_a_draw_is_a_row_just_if_the_restored_agent_has_read_it(run, kind, said_by):
    said(run, kind, "long", ["q"], "look, and I see a key")
    said(run, kind, "short", ["q"], "look", outcome=RESET)
    run.round_trip()
    sender = Sender(1 if said_by == "an old agent" else run.run.timeline, 1, "a" * 16)
    word = {"by_receipt": True, "sender": sender, "receipts": (Receipt(1, "short"),) if said_by else ()}
    assert said(run, kind, "next", ["q", "look", "A table."], "take", **word).reason == "ambiguous"
    assert ("short" in run.checkpoint(run.epoch)) == (said_by == "its image")


@pytest.mark.parametrize("kind", ["messages", "ids"])
def test_turns_in_doubt_that_a_memory_image_does_again_are_rows(kind):
    scope, turns = (run := Run("ledger")).seal(), ["q", "look", "A table.", "take", "A key.", "open"]
    for n in 1, 3, 5:
        said(run, kind, f"old {n}", turns[:n], turns[n])
    run.restore(scope)
    for n in 1, 3, 5:
        said(run, kind, f"new {n}", turns[:n], turns[n], outcome=RESET)
    assert run.unconfirmed(run.seal()) == ["new 5"]


@pytest.mark.parametrize("kind", ["messages", "ids"])
@pytest.mark.parametrize(
    "draws",
    [
        ("It is 4.", "It is 12."),
        ("look up", "look"),
        (f"{LONG}Done.", f"{LONG}That is all."),
        (f"{LONG}Yes. {LONG}", f"{LONG}No. {LONG}{LONG}"),
    ],
)
def test_a_draw_that_no_cut_of_another_gives_is_verified(run, kind, draws):
    for id, reply in zip(("used", "other"), draws, strict=True):
        said(run, kind, id, ["q"], reply)
    assert said(run, kind, "next", ["q", draws[0], "Why?"], "so").id == "used"


@pytest.mark.parametrize("kind", ["messages", "ids"])
def test_a_window_that_comes_to_equal_an_earlier_history_is_not_verified_to_it(run, kind):
    said(run, kind, "first", ["q"], "ls")
    assert said(run, kind, "second", ["q", "ls", "one file"], "ls").id == "first"
    assert said(run, kind, "third", ["q", "ls", "two files"], "pwd").link == "unresolved"


@pytest.mark.parametrize("kind", ["messages", "ids"])
def test_a_window_that_comes_to_equal_another_threads_history_is_not_verified_to_it(run, kind):
    said(run, kind, "first", ["q"], "ls")
    assert said(run, kind, "second", ["q", "ls", "one file"], "cat").id == "first"
    said(run, kind, "other thread", ["q", "an example", "Your turn."], "ls")
    assert said(run, kind, "window", ["q", "ls", "two files"], "pwd").link == "unresolved"


@pytest.mark.parametrize("kind", ["messages", "ids"])
def test_a_history_that_equals_another_draw_than_the_named_one_is_not_verified_to_it(run, kind):
    said(run, kind, "used", ["q"], "I will look")
    said(run, kind, "other", ["q"], "look")
    assert said(run, kind, "next", ["q", "look", "A table."], "take", parent="used").link == "unresolved"
    run.declare(ending="finished", ack="next")
    assert run.trained() == {"used", "next"}


@pytest.mark.parametrize("kind", ["messages", "ids"])
def test_naming_an_ancestor_costs_no_link(run, kind):
    said(run, kind, "first", ["q"], "look")
    said(run, kind, "second", history := ["q", "look", "A table."], "take", parent="first")
    assert said(run, kind, "third", [*history, "take", "A key."], "open", parent="first").id == "second"


@pytest.mark.parametrize("restored", [False, True])
def test_a_sub_agents_equal_reply_splits_the_main_line_and_costs_it_no_turn(run, restored):
    """A window over the sub-agent's history sends the same bytes, so the parent is unknown."""
    kind = "messages"
    said(run, kind, "first", ["q"], "OK.")
    assert said(run, kind, "sub-agent", ["q", "OK.", "Check the lint."], "OK.").id == "first"
    run.round_trip() if restored else run.seal()
    link = said(run, kind, "next", history := ["q", "OK.", "The test's output."], "Done.")
    assert (link.reason, set(link.candidates)) == ("ambiguous", {"first", "sub-agent"})
    assert said(run, kind, "last", [*history, "Done.", "Sure?"], "Yes.").id == "next"
    run.declare(ending="finished", ack="last")
    assert run.trained() == {"first", "next", "last"}


@pytest.mark.parametrize(("named", "turns"), [("first", {"first"}), ("second", {"first", "second"})])
def test_naming_the_parent_of_such_a_tie_trains_on_the_line_that_was_taken(run, named, turns):
    said(run, "messages", "first", ["q"], "ls")
    said(run, "messages", "second", ["q", "ls", "one file"], "ls")
    link = said(run, "messages", "third", ["q", "ls", "two files"], "pwd", parent=named)
    assert link.id == ("first" if named == "first" else None)
    run.declare(ending="finished", ack="third")
    assert run.trained() == {*turns, "third"}


@pytest.mark.parametrize("kind", ["messages", "ids"])
@pytest.mark.parametrize("window", [1, 2, 3])
def test_no_window_over_any_run_of_two_replies_is_verified_to_another_than_its_last(kind, window):
    for replies in product(["ls", "pwd"], repeat=window + 3):
        run, turns = Run("ledger"), []
        for n, reply in enumerate(replies):
            link = said(run, kind, f"call {n}", ["q", *turns[-2 * window :]], reply)
            assert link.id in (None, f"call {n - 1}"), (replies, n)
            turns += [reply, "output"]


@pytest.mark.parametrize("kind", ["messages", "ids"])
def test_a_step_back_after_a_repeated_reply_keeps_the_chain_of_proofs(run, kind):
    said(run, kind, "first", ["q"], "north")
    run.round_trip()
    said(run, kind, "second", history := ["q", "north", "A road."], "north")
    said(run, kind, "dropped", [*history, "north", "A road."], "north")
    assert said(run, kind, "last", [*history, "north", "Think again."], "east").link == "unresolved"
    run.declare(ending="finished", ack="last")
    assert run.trained() == {"first", "second", "last"}


@pytest.mark.parametrize("kind", ["messages", "ids"])
@pytest.mark.parametrize("new_key", [False, True])
@pytest.mark.parametrize("lookalike", ["held", "discarded"])
def test_a_lookalike_that_no_snapshot_has_costs_no_reply_and_no_new_key_its_link(kind, new_key, lookalike):
    said(run := Run("ledger"), kind, "a", ["q"], "same")
    before = None if lookalike == "held" else run.seal()
    said(run, kind, "lookalike", ["q"], "same", held=True)
    run.restore(before or run.seal())
    link = said(run, kind, "next", ["q", "same", "So?"], "done", sender=Sender(1 + new_key, 1, "k"))
    assert link.id == ("a" if new_key else None)
    run.declare(ending="finished", ack="next")
    assert run.trained() == {"a", "next"}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="An agent that used the other draw sends the same."
)
def test_a_history_that_was_rewritten_to_equal_another_draw_is_not_verified_to_it():
    chat(run := Run("ledger"), "used", [user("q")], "I will look")
    chat(run, "other", [user("q")], "look")
    assert chat(run, "next", [user("q"), assistant("look"), user("A table.")]).id is None


@pytest.mark.parametrize(("first", "result"), [("look", "A road."), ("north", "A wall.")])
def test_a_fork_beside_a_repeated_reply_is_verified_if_no_window_gives_its_history(run, first, result):
    said(run, "messages", "first", ["q"], first)
    said(run, "messages", "second", history := ["q", first, "A road."], "north")
    said(run, "messages", "third", [*history, "north", result], "north")
    assert said(run, "messages", "fork", [*history, "north", "Think again."], "east").id == "second"


@pytest.mark.parametrize("kind", ["messages", "ids"])
def test_an_owed_reply_that_repeats_the_one_before_costs_no_link(run, kind):
    said(run, kind, "first", ["q"], "north")
    said(run, kind, "held", ["q", "north", "A road."], "north", held=True)
    run.round_trip()
    assert said(run, kind, "next", ["q", "north", "A wall."], "east").id == "first"


@pytest.mark.parametrize("kind", ["messages", "ids"])
@pytest.mark.parametrize("other", ["go {}", "go {} and on"])
def test_ambiguous_turns_in_a_row_keep_the_chain_to_the_replies_before_them(run, kind, other):
    said(run, kind, "first", history := ["q"], "look")
    run.round_trip()
    history += "look", "A road."
    for turn in range(3):
        for n, reply in enumerate(("go {}", other)):
            said(run, kind, f"{turn}/{n}", history, reply.format(turn))
        history += f"go {turn}", "More road."
    said(run, kind, "last", history, "stop")
    run.declare(ending="finished", ack="last")
    assert run.trained() == {"first", "last"}


def test_a_draw_that_comes_back_with_its_own_reasoning_is_no_cut_of_another(run):
    draws = {text: assistant(text) | {"reasoning": f"It must be {text}."} for text in ("42", "4")}
    for id, reply in draws.items():
        chat(run, id, [user("q")], reply)
    assert chat(run, "next", [user("q"), draws["4"], user("Why?")]).id == "4"


def test_an_old_agent_is_refused_a_reply_that_only_a_new_key_could_have_cut():
    scope = (run := Run("ledger")).seal()
    chat(run, "discarded", [user("q")], "Done")
    run.restore(scope)
    chat(run, "redone", [user("q")], "Done.", sender=Sender(2, 1, "new"))
    with pytest.raises(TurnedAway):
        chat(run, "old", [user("q"), assistant("Done"), user("More.")])


def test_only_a_few_of_many_equal_replies_are_tried_as_windows(monkeypatch):
    said(run := Run("ledger"), "messages", "first", ["q"], "yes")
    for n in range(100):
        said(run, "messages", f"aside {n}", [f"aside {n}"], "yes")
    said(run, "messages", "second", ["q", "yes", "So?"], "no")
    walked = []
    monkeypatch.setattr(parents, "_is_longer", lambda *each: walked.append(each))
    said(run, "messages", "fork", ["q", "yes", "Sure?"], "no")
    assert len(walked) == limits.CANDIDATES_SHOWN


def test_a_mark_beyond_an_ambiguous_link_is_an_earlier_turns():
    def say(id, reply, after=None, **more):
        run.arrive(id, after=after, **more)
        digest = replace(history_digest(id), whole=(reply.encode(),))
        run.ask(commands.Record("r", id, commands.Draft(digest, b"", b"row"), Stamp(run.epoch)))
        run.settle(id, TAKEN)
        return run.book.branch("r").calls[id].parent

    run, marks = Run("ledger"), (ToolMark(mark_name(tool := "tool-0123456789abcdef-1-1-f"), True),)
    say(tool, "Done.")
    say("said", "Fine.", "a window", marks=marks)
    say("next", "More.", "said", marks=marks)
    say("again", "Fine.", "a longer one")
    assert say("last", "Done.", "said", marks=marks).reason == "ambiguous"
    assert say("child", "Bye.", "last", marks=marks).id == "last"
