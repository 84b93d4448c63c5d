"""Which reply a request goes on from, through the real fingerprints, when its harness changes the history."""

from itertools import count

import pytest
from msgspec.structs import replace

from rollbook.core import commands, limits
from rollbook.core.call import CUT, TAKEN, Stamp
from rollbook.core.lineage import Fingerprint
from rollbook.core.request import CallRequest
from rollbook.core.shard.state import tombstones as graves
from rollbook.wire import rows
from rollbook.wire.chat import ChatRequest
from rollbook.wire.engine_answer import Generation
from rollbook.wire.fingerprints.token_lineage import digests_at
from rollbook.wire.token_request import TokenRequest
from tests.core.test_evidence import run
from tests.habits.parrot import assistant, system, user

__all__ = ["run"]


class TurnedAway(Exception):
    pass


def serve(run, id, fingerprint, mark, basis=b"", outcome=TAKEN, key=None, timeline=None):
    answer = run.ask(commands.Arrive(id, CallRequest("r", fingerprint, key, timeline=timeline), run.epoch))
    if isinstance(answer, commands.Refused):
        raise TurnedAway(answer.code)
    assert isinstance(answer, commands.Generate)
    run.ask(commands.Record("r", id, commands.Draft(mark, basis, b"row"), Stamp(run.epoch)))
    run.ask(commands.Settle("r", id, outcome, "test"))
    return run.book.branch("r").calls[id].parent


def chat(run, id, messages, reply=None, *, prefill=None, follows=None, outcome=TAKEN, timeline=None):
    """The reply is the call's id, unless it is given."""
    more = {"messages": [*messages, assistant(prefill)], "continue_final_message": True} if prefill else {}
    request = ChatRequest({"messages": messages} | more, follows=follows)
    message = reply if isinstance(reply, dict) else assistant(reply or id)
    ids = [2] * (len((message.get("content") or "").split()) + 1)
    made = Generation({"choices": [{"message": message}]}, b"1,", ids, [-1.0] * len(ids))
    basis = rows.pack(b"{}", b"{}", made, None)[0]
    return serve(run, id, request.fingerprint, request.mark(made), basis, outcome, timeline=timeline)


def tokens(run, id, prompt, reply, key=None, stop=None, outcome=TAKEN):
    made = Generation({"choices": [{"stop_reason": stop}]}, rows.ids_text(prompt), reply, [-1.0] * len(reply))
    request = TokenRequest({}, made.prompt)
    if (known := run.ask(commands.ListReplies("r"))).sizes is not None:
        known = run.ask(commands.ListReplies("r", digests_at(made.prompt, known.sizes)))
    request.link(known)
    basis = rows.pack(b"{}", b"{}", made, None)[0]
    return serve(run, id, request.fingerprint, request.mark(made), basis, outcome, key)


CLOCK = count()
HARNESSES = {
    "prunes results": lambda turns: [(user("(omitted)"), reply) for _, reply in turns],
    "keeps two turns": lambda turns: turns[-2:],
    "has a clock": lambda turns: [(system(f"It is {next(CLOCK)}."),), *turns],
    "pads replies": lambda turns: [(asked, assistant(reply["content"] + "\n")) for asked, reply in turns],
    "rewrites replies": lambda turns: [(asked, assistant(f"<{reply['content']}>")) for asked, reply in turns],
}


def play(run, harness, replies, *, prefill=None, then=None):
    """The last of these replies is never read. The restored agent runs its tool again, and goes on."""
    turns = []

    def turn(id, reply, edit):
        messages = [message for each in edit(turns) for message in each]
        chat(run, id, [*messages, user(f"output {id}")], reply, prefill=prefill)
        return user(f"output {id}"), assistant((prefill or "") + reply)

    for at, reply in enumerate(replies[:-1]):
        turns.append(turn(f"c{at}", reply, harness))
    turn("unread", replies[-1], harness)
    run.round_trip()
    for id in "rerun", "last":
        turns.append(turn(id, id, then or harness))
    return run.left_out()


@pytest.mark.parametrize("prefill", [None, "Thought:"])
@pytest.mark.parametrize("replies", ["a", "abcdef", "abababab"])
@pytest.mark.parametrize("harness", HARNESSES)
def test_the_unread_reply_is_left_behind_and_no_other(run, harness, replies, prefill):
    assert play(run, HARNESSES[harness], replies, prefill=prefill) == {"unread": "left_behind"}


@pytest.mark.parametrize("harness", ["prunes results", "has a clock"])
def test_so_it_is_if_the_model_says_the_same_every_time(run, harness):
    assert play(run, HARNESSES[harness], "aaaaaa") == {"unread": "left_behind"}


@pytest.mark.parametrize("replies", ["abcdee", "abaa", "aabcaa"])
def test_so_it_is_if_it_repeats_the_reply_before_it_in_a_sliding_window(run, replies):
    assert play(run, HARNESSES["keeps two turns"], replies) == {"unread": "left_behind"}


@pytest.mark.parametrize("prefill", [None, "Thought:"])
@pytest.mark.parametrize("harness", list(HARNESSES)[:-1])
def test_so_it_is_if_only_the_restored_agent_changes_its_history(run, harness, prefill):
    assert play(run, list, "abcde", prefill=prefill, then=HARNESSES[harness]) == {"unread": "left_behind"}


@pytest.mark.parametrize("prefill", [None, "Thought:"])
def test_so_it_is_in_a_rollout_too_long_for_its_links_to_be_explained(run, monkeypatch, prefill):
    monkeypatch.setattr(limits, "EXPLAINED_STEPS", 100)
    replies = [f"reply {n}" for n in range(70)]
    assert play(run, HARNESSES["prunes results"], replies, prefill=prefill) == {"unread": "left_behind"}


def test_so_it_is_if_both_name_one_call(run):
    chat(run, "a", [system("12:00"), user("q")])
    for id in "unread", "rerun":
        link = chat(run, id, [system(id), user("q"), assistant("a"), user(id)], follows="a")
        assert link.link == "unresolved"
        run.round_trip()
    assert run.left_out() == {"unread": "left_behind"}
    assert run.book.branch("r").calls["a"].has_child


def test_so_it_is_if_an_earlier_release_recorded_it(run):
    history = [user("q"), assistant("from elsewhere")]
    old = ChatRequest({"messages": [*history, user("1")]}).fingerprint
    old = Fingerprint(old.request, replace(old.quote, gist=b""), old.steps)
    serve(run, "unread", old, replace(old.quote, chain=b"reply"))
    run.round_trip()
    chat(run, "rerun", [*history, user("2")])
    assert run.left_out() == {"unread": "left_behind"}


def test_tool_call_ids_tell_equal_replies_apart(run):
    def listing(id):
        return assistant("") | {"tool_calls": [{"id": id, "function": {"name": "ls", "arguments": "{}"}}]}

    def after(id, output):
        return [user(f"task {id}"), listing(id), {"role": "tool", "tool_call_id": id, "content": output}]

    chat(run, "a", [user("task")], listing("a"))
    chat(run, "b", after("a", "1"), listing("b"))
    chat(run, "unread", after("b", "2"), listing("unread"))
    run.round_trip()
    chat(run, "rerun", after("b", "3"))
    assert run.left_out() == {"unread": "left_behind"}


def test_a_changed_history_that_has_the_reply_brings_it_back(run):
    chat(run, "side", [user("q")])
    run.round_trip()
    chat(run, "other", [user("another")])
    chat(run, "next", [user("(omitted)"), assistant("side"), user("go on")])
    assert not run.left_out()


def test_a_fork_drops_no_reply_that_a_changed_history_had(run):
    for id, before in ("a", []), ("b", "a"), ("c", "ab"):
        chat(run, id, [user(id), *(m for each in before for m in (assistant(each), user("(omitted)")))])
    run.round_trip()
    chat(run, "fork", [user("fork"), assistant("a"), user("(omitted)")])
    assert not run.left_out()


@pytest.mark.parametrize("run", ["ledger", "indexed"], indirect=True)
@pytest.mark.parametrize("cut_reply", ["unconfirmed", "discarded", "delivered"])
@pytest.mark.parametrize("sent", ["The cause is", "The cause"])
def test_a_trimmed_reply_is_not_taken_for_a_prefill_after_a_restore(run, cut_reply, sent):
    chat(run, "a", [user("q")])
    before, history = run.seal(), [user("q"), assistant("a"), user("output")]
    chat(run, "b", history, "The cause is ", outcome=CUT if cut_reply == "unconfirmed" else TAKEN)
    run.restore(before if cut_reply == "discarded" else run.seal())
    assert chat(run, "rest", history, prefill=sent).link == "unresolved"
    assert not run.left_out()


@pytest.mark.parametrize("proven", ["in the checkpoint", "after the restore"])
def test_side_calls_that_begin_with_an_example_stay_like_any_others(run, proven):
    example, history = [user("Sum up: x"), assistant("It is x.")], [user("q"), assistant("a"), user("1")]
    chat(run, "side", [*example, user("Sum up: y")])
    chat(run, "a", history[:1])
    if proven == "after the restore":
        run.round_trip()
    chat(run, "b", history)
    if proven == "in the checkpoint":
        run.round_trip()
    chat(run, "another", [*example, user("Sum up: z")])
    assert not run.left_out()


FIRST, SECOND = [*range(100, 140)], [*range(100, 140), 1, 2, 3, 50, 51]


@pytest.mark.parametrize("kept", [[4, 5], [4, 56], []])
def test_ids_that_go_on_from_an_edited_reply_are_not_verified_to_the_call_before(run, kept):
    tokens(run, "a", FIRST, [1, 2, 3])
    assert tokens(run, "b", SECOND, [4, 5, 6]).id == "a"
    run.round_trip()
    assert tokens(run, "unread", [*SECOND, *kept, 52], [7]).link == "unresolved"
    assert not run.left_out()
    run.round_trip()
    tokens(run, "rerun", [*SECOND, *kept, 53], [8])
    assert run.left_out() == {"unread": "left_behind"}
    assert tokens(run, "next", [*SECOND, *kept, 53, 8, 54], [9]).id == "rerun"


def test_ids_with_no_reasoning_leave_behind_an_unread_reply_that_ends_like_the_others(run):
    ending = [*range(10, 30), 2]
    tokens(run, "a", FIRST, [200, 201, *ending])
    tokens(run, "unread", [*FIRST, 201, *ending, 50], [300, 301, *ending])
    run.round_trip()
    tokens(run, "rerun", [*FIRST, 201, *ending, 51], [400, 401, *ending])
    assert run.left_out() == {"unread": "left_behind"}


def test_ids_whose_new_turn_is_another_threads_reply_keep_their_parent(run):
    prompt = FIRST
    for n in range(4):
        reply, report = [*range(1000 * n, 1000 * n + 20), 2], [*range(500 + n, 520 + n), 2]
        assert tokens(run, f"main {n}", prompt, reply).id == (f"main {n - 1}" if n else None)
        tokens(run, f"helper {n}", [7, n, *FIRST], report)
        prompt = [*prompt, *reply, 60, *report, 61]


@pytest.mark.parametrize("replies", ["differ", "end alike", "end in a repeat"])
@pytest.mark.parametrize("keeps_the_start", [True, False])
def test_ids_from_which_results_were_pruned_go_on_from_the_last_reply_that_they_have(
    run, keeps_the_start, replies
):
    turns = []

    def turn(id, number):
        """Only the last result but one is still there."""
        past = [token for result, reply in turns[:-1] for token in (0, *reply)]
        past += [token for result, reply in turns[-1:] for token in (result, *reply)]
        start = FIRST if keeps_the_start else [number, *FIRST]
        first = min(number, 5000) if replies == "end in a repeat" else number
        reply = [*range(first, first + 20), *(range(0 if replies == "differ" else 30)), 2]
        reply = [9] * 20 + [2] if id == "rerun" else reply
        return tokens(run, id, [*start, *past, number if turns else 0], reply), (
            number if turns else 0,
            reply,
        )

    for n in range(1, 6):
        link, made = turn(f"c{n}", 1000 * n)
        assert link.id in (None, f"c{n - 1}")
        turns.append(made)
    turn("unread", 6000)
    run.round_trip()
    turn("rerun", 7000)
    assert run.left_out() == {"unread": "left_behind"}


@pytest.mark.parametrize(
    ("prompt", "left_out"),
    [([*FIRST[:-1], 7], ["a"]), ([7, 8, *FIRST[1:]], ["a"]), ([7, *FIRST[1:], *range(20)], [])],
)
def test_another_first_prompt_of_ids_leaves_the_first_behind(run, prompt, left_out):
    tokens(run, "a", FIRST, [*range(30)])
    run.round_trip()
    tokens(run, "b", prompt, [1])
    assert list(run.left_out()) == left_out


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
    assert run.left_out() == {"unread": "left_behind"}


def test_a_retry_of_ids_is_replayed_though_its_prompt_has_since_become_a_root(run):
    request = TokenRequest({}, rows.ids_text(FIRST))
    request.link(run.ask(commands.ListReplies("r")))
    run.ask(commands.Arrive("slow", CallRequest("r", request.fingerprint, b"1"), run.epoch))
    tokens(run, "another prompt", [9], [8])
    assert tokens(run, "second", FIRST, [1], key=b"2").link == "unresolved"
    made = Generation({}, request.prompt, [2], [-1.0])
    draft = commands.Draft(request.mark(made), rows.pack(b"{}", b"{}", made, None)[0], b"row")
    run.ask(commands.Record("r", "slow", draft, Stamp(run.epoch)))
    request.link(run.ask(commands.ListReplies("r")))
    retry = commands.Arrive("retry", CallRequest("r", request.fingerprint, b"2"), run.epoch)
    assert isinstance(run.ask(retry), commands.Replay)


def test_an_echo_does_not_turn_away_a_quote_of_a_present_reply(run):
    chat(run, "a", [user("q")], assistant("same") | {"reasoning_content": "at length"})
    for book in run.book, run.follower:
        book.rollouts["r"].echoes = graves.grave_of(book.rollouts["r"], set()).echoes
    history = [user("q"), assistant("same") | {"reasoning_content": "shortened"}, user("output")]
    assert chat(run, "b", history).detail == "reasoning_changed"


@pytest.mark.parametrize("unconfirmed", [False, True])
def test_a_turn_that_is_done_again_with_the_same_reply_is_verified(run, unconfirmed):
    before = run.seal()
    chat(run, "discarded", [user("q")], "same", outcome=CUT)
    run.restore(run.seal() if unconfirmed else before)
    chat(run, "redone", [user("q")], "same")
    run.round_trip()
    assert chat(run, "next", [user("q"), assistant("same"), user("output")]).id == "redone"


@pytest.mark.parametrize("goes_on_from", ["a", "new"])
def test_a_replay_that_only_a_socket_took_does_not_prove_that_the_agent_has_it(run, goes_on_from):
    run.call("a", "q")
    run.arrive("carried", after="a")
    run.round_trip()
    assert isinstance(run.call("unread replay", "q"), commands.Replay)
    run.call("new", "q")
    run.call("last", after=goes_on_from)
    assert run.left_out() == ({"a": "left_behind"} if goes_on_from == "new" else {"new": "superseded"})
