"""Equal requests with no key: a retry of one client's earlier try, or another client's sample."""

from random import Random

import pytest

from rollbook.core import commands, limits
from rollbook.core.call import RESET, TAKEN, UNKNOWN, UNSENT, Stamp
from rollbook.core.commands import DISPLACED, Done
from rollbook.core.request import Receipt
from rollbook.core.shard.state.call_index import SCANNED_CALLS
from rollbook.core.shard.state.rollout import from_record, record_of
from tests.core.shard import Shard


@pytest.fixture
def shard():
    return Shard()


def open_calls(shard):
    return {id for id, fate in shard.fates().items() if fate == "open"}


def test_equal_counts_are_parallel_samples(shard):
    for id in "abcd":
        assert isinstance(shard.arrive(id, retry=1), commands.Generate)
    shard.record("a", Stamp(1))
    shard.settle("a", TAKEN)
    assert isinstance(shard.arrive("e", retry=1), commands.Generate)
    assert open_calls(shard) == set("bcde")


@pytest.mark.parametrize("key", [None, b"key"])
def test_a_replaced_try_may_ask_again(shard, key):
    """With a key too, since it may be of a loop that has begun again, and the other a late one."""
    shard.arrive("first", retry=0, key=key)
    shard.arrive("second", retry=1, key=key)
    assert shard.record("first", Stamp(1)) == shard.arrive("first", retry=0, key=key) == DISPLACED


@pytest.mark.parametrize("count", [None, 0, 2])
def test_a_key_alone_does_not_show_which_try_its_client_is_waiting_for(shard, count):
    shard.arrive("retry", retry=count, key=b"key")
    shard.arrive("held up", retry=count, key=b"key")
    assert shard.record("retry", Stamp(1)) == DISPLACED
    shard.arrive("next retry", retry=count, key=b"key")
    assert open_calls(shard) == {"next retry"}


@pytest.mark.parametrize("count", [None, 0, 1])
def test_a_late_try_with_a_key_makes_no_call_once_its_reply_has_a_child(shard, count):
    shard.arrive("retry", retry=count, key=b"key")
    shard.record("retry", Stamp(1))
    shard.settle("retry", TAKEN)
    shard.arrive("child", "next", quote="reply")
    assert isinstance(shard.arrive("late", retry=count, key=b"key"), commands.Replay)
    shard.record("late", Stamp(1))
    shard.settle("late", TAKEN)
    assert shard.checkpoint() == {"retry": "delivered"}


@pytest.mark.parametrize("outcome", [RESET, UNKNOWN])
def test_a_reply_that_may_have_arrived_goes_to_no_other_key(shard, outcome):
    shard.arrive("first", key=b"1")
    shard.record("first", Stamp(1))
    shard.settle("first", outcome)
    assert isinstance(shard.arrive("second", key=b"2"), commands.Generate)
    assert isinstance(shard.arrive("first again", key=b"1"), commands.Replay)


def test_a_replaced_replay_may_ask_again(shard):
    shard.send("x", Stamp(1), RESET)
    shard.arrive("first", retry=1)
    assert isinstance(shard.arrive("second", retry=2), commands.Replay)
    assert (shard.record("first", Stamp(1)), shard.record("second", Stamp(1))) == (DISPLACED, Done())


def test_a_retry_takes_the_try_that_counts_one_less_before_an_older_abandoned_one(shard):
    for id in "ab":
        shard.arrive(id, retry=0)
    for id in "ab":
        shard.settle(id, UNSENT)
    shard.arrive("first retry", retry=1)
    shard.arrive("second retry", retry=2)
    assert open_calls(shard) == {"second retry"}


def test_a_retry_takes_an_abandoned_try_before_the_open_ones(shard):
    for id in "abc":
        shard.arrive(id, retry=0)
    shard.settle("a", UNSENT)
    shard.arrive("one", retry=1)
    assert open_calls(shard) == {"b", "c", "one"}
    shard.arrive("two", retry=1)
    assert open_calls(shard) == {"one", "two"}


@pytest.mark.parametrize(("count", "overtaken"), [(0, True), (None, False), (1, False)])
def test_a_try_that_counts_less_than_an_open_one_is_turned_away(shard, count, overtaken):
    shard.arrive("retry", retry=1)
    assert isinstance(shard.arrive("other", retry=count), commands.Refused) == overtaken
    assert "retry" in open_calls(shard)


def test_a_reply_is_replayed_to_one_retry_of_each_count(shard):
    shard.send("x", Stamp(1), TAKEN)
    assert isinstance(shard.arrive("mine", retry=1), commands.Replay)
    shard.record("mine", Stamp(1))
    shard.settle("mine", TAKEN)
    assert isinstance(shard.arrive("another's", retry=1), commands.Generate)


@pytest.mark.parametrize("seed", range(200))
def test_eight_clients_with_two_retries_all_keep_a_call_whatever_a_blip_cost_them(seed):
    shard, random = Shard(), Random(seed)
    waiting, claims = [(client, random.randrange(3)) for client in range(8)], {}
    while waiting:
        client, count = waiting.pop(random.randrange(len(waiting)))
        assert count <= 2
        claims[id := f"{client}/{count}"] = client, count
        shard.arrive(id, retry=count)
        for lost in sorted(claims.keys() - open_calls(shard)):
            client, count = claims.pop(lost)
            assert shard.arrive(lost, retry=count).status == 503
            waiting.append((client, count + 1))
    assert len(open_calls(shard)) == 8


def test_endless_replays_and_refusals_leave_a_bounded_record_and_an_open_replay_alone(shard, monkeypatch):
    monkeypatch.setattr(limits, "REMEMBERED_REQUESTS", 8)
    for book in shard.book, shard.follower:
        book.summary.ticks = 2**16  # From here on, each takes as many bytes.
    shard.send("x", Stamp(1), RESET, "other")
    shard.arrive("slow", "other")
    shard.send("y", Stamp(1), TAKEN)
    shard.send("z", Stamp(1), TAKEN, "third")
    sizes = []
    for n in range(300, 400):
        assert isinstance(shard.arrive(f"replay-{n}", retry=n), commands.Replay)
        shard.record(f"replay-{n}", Stamp(1))
        shard.settle(f"replay-{n}", TAKEN)
        shard.settle(f"refused-{n}", UNSENT)
        assert shard.arrive(f"late-{n}", retry=0).code == "overtaken"
        shard.ask(commands.Declare("r", 1, ack="z", request_id=f"ack-{n}"))
        sizes.append(len(record_of(shard.book.rollouts["r"])))
    assert sizes[-1] == sizes[20]
    assert shard.record("slow", Stamp(1)) == Done()


def test_more_replays_may_be_open_at_once_than_requests_are_remembered(shard, monkeypatch):
    monkeypatch.setattr(limits, "REMEMBERED_REQUESTS", 2)
    for request in "abcd":
        shard.send(request, Stamp(1), RESET, request)
    for request in "abcd":
        assert isinstance(shard.arrive(f"{request}-again", request), commands.Replay)
    for request in "abcd":
        assert shard.record(f"{request}-again", Stamp(1)) == Done()
        shard.settle(f"{request}-again", TAKEN)
    assert shard.checkpoint() == dict.fromkeys("abcd", "delivered")


def test_a_retry_takes_an_open_try_before_one_that_was_abandoned_before_that_began(shard):
    shard.arrive("first round", retry=0)
    shard.settle("first round", UNSENT)
    shard.arrive("second round", retry=0)
    shard.arrive("retry", retry=1)
    assert open_calls(shard) == {"retry"}
    shard.arrive("another client's", retry=1)
    assert open_calls(shard) == {"retry", "another client's"}


def answered(shard, attempt, retry, outcome=TAKEN):
    answer = shard.arrive(attempt, retry=retry)
    assert shard.record(attempt, Stamp(1), attempt) == Done()
    shard.settle(attempt, outcome)
    return answer


@pytest.mark.parametrize(("late", "retry"), [(0, 1), (0, 2), (1, 2)])
@pytest.mark.parametrize("outcome", [None, TAKEN, RESET, UNKNOWN, UNSENT])
def test_a_late_try_makes_no_call_whatever_has_become_of_its_retry(shard, late, retry, outcome):
    shard.arrive("retry", retry=retry)
    shard.record("retry", Stamp(1))
    if outcome:
        shard.settle("retry", outcome)
    for _ in range(2):
        assert shard.arrive("late", retry=late).code == "overtaken"
    assert list(shard.fates()) == ["retry"]


@pytest.mark.parametrize(("seen", "late"), [(0, 1), (1, 0)])
def test_a_late_try_makes_no_call_though_another_try_of_its_client_was_seen(shard, seen, late):
    shard.arrive("seen", retry=seen)
    answered(shard, "retry", 2)
    assert shard.arrive("late", retry=late).code == "overtaken"


def test_a_late_try_makes_no_call_though_its_retry_was_replayed_another_reply(shard):
    answered(shard, "sample", 0)
    assert isinstance(answered(shard, "retry", 1), commands.Replay)
    assert shard.arrive("late", retry=0).code == "overtaken"


def test_a_new_sample_costs_no_retry_if_every_earlier_try_was_seen(shard):
    for count in 0, 1:
        answered(shard, f"failed {count}", count, UNSENT)
    answered(shard, "retry", 2)
    assert isinstance(shard.arrive("sample", retry=0), commands.Generate)


def test_samples_that_are_taken_for_a_late_try_get_replies_of_their_own_for_one_retry_each(shard):
    for id in "abc":
        answered(shard, id, 0)
    answered(shard, "blip", 1)
    refusals = 0
    for n in range(3 * limits.LATE_TRY_SAMPLES):
        turned_away = isinstance(shard.arrive(f"{n}/0", retry=0), commands.Refused)
        shard.arrive(f"{n}/0", retry=0)  # Its worker asks twice.
        assert isinstance(answered(shard, f"{n}/{turned_away:d}", int(turned_away)), commands.Generate)
        refusals += turned_away
    assert refusals == 3 * limits.LATE_TRY_SAMPLES


def sample(shard, name):
    """Returns the count at which an SDK gets its reply."""
    for count in range(3):
        if not isinstance(shard.arrive(id := f"{name}/{count}", retry=count), commands.Refused):
            assert isinstance(answered(shard, id, count), commands.Generate)
            return count
    raise AssertionError("It ran out of retries.")


@pytest.mark.parametrize(("late", "retry"), [(0, 1), (0, 2), (1, 2)])
def test_a_late_try_makes_no_call_however_many_samples_come_first(shard, late, retry):
    answered(shard, "retry", retry)
    counts = [sample(shard, n) for n in range(5 * limits.LATE_TRY_SAMPLES)]
    assert set(counts[limits.LATE_TRY_SAMPLES :]) == {1}
    assert shard.arrive("late", retry=late).code == "overtaken"


def test_a_late_first_try_makes_no_call_when_its_retry_is_no_longer_compared(shard, monkeypatch):
    monkeypatch.setattr(limits, "EQUAL_CALLS", 16)
    answered(shard, "retry", 1)
    for n in range(SCANNED_CALLS + 16):
        sample(shard, n)
    assert shard.arrive("late", retry=0).code == "overtaken"


@pytest.mark.parametrize("word", [{"ack": "first"}, {"receipts": (Receipt(1, "first"),)}])
def test_a_retry_is_not_replayed_a_reply_that_its_client_is_known_to_have(shard, word):
    answered(shard, "first", 0)
    shard.ask(commands.Declare("r", 1, **word))
    assert isinstance(shard.arrive("another client's", retry=1), commands.Generate)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="A client that gave up just as its reply came sends the same."
)
def test_a_retry_whose_first_try_was_lost_is_not_replayed_another_clients_reply(shard):
    answered(shard, "one client's", 0)
    assert isinstance(shard.arrive("another's retry", retry=1), commands.Generate)


@pytest.mark.parametrize("given_up", "abc")
@pytest.mark.parametrize("another_is_answered", [False, True])
def test_a_retry_ends_every_try_that_may_be_its_own_and_loses_no_generation(
    shard, given_up, another_is_answered
):
    for id in "abc":
        shard.arrive(id, retry=0)
    if another_is_answered:
        answered(shard, "d", 0)
    adopted = [shard.arrive("retry", retry=1).adopts.call]
    assert [shard.record(id, Stamp(1)) for id in "abc"] == [DISPLACED] * 3
    adopted += [shard.arrive(f"{id} again", retry=1).adopts.call for id in "abc" if id != given_up]
    assert (sorted(adopted), len(open_calls(shard))) == (list("abc"), 3)


def test_a_retry_spares_the_open_tries_that_have_keys_and_draws_its_only_try_again(shard):
    shard.arrive("given up", retry=0)
    shard.arrive("keyed", retry=0, key=b"key")
    assert shard.arrive("retry", retry=1).adopts is None
    assert open_calls(shard) == {"keyed", "retry"}


def test_a_retry_with_no_key_takes_an_open_try_before_an_abandoned_one_that_has_a_key(shard):
    shard.arrive("given up", retry=0)
    shard.arrive("keyed", retry=0, key=b"key")
    shard.settle("keyed", UNSENT)
    shard.arrive("retry", retry=1)
    assert open_calls(shard) == {"retry"}


def test_a_retry_is_replayed_no_reply_of_samples_that_were_drawn_at_once(shard):
    shard.arrive("slow", retry=0)
    answered(shard, "quick", 0)
    answered(shard, "slow", 0)
    assert isinstance(shard.arrive("retry", retry=1), commands.Generate)


def test_a_retry_is_replayed_the_last_reply_of_samples_that_were_drawn_in_turn(shard):
    for id in "ab":
        answered(shard, id, 0)
    shard.arrive("retry", retry=1)
    assert shard.book.branch("r").claimed_by("retry").id == "b"


@pytest.mark.parametrize(("first", "retry"), [(0, 1), (0, 2), (1, 2)])
def test_a_retry_ends_a_try_with_no_count_though_an_earlier_reset_was_noticed_late(shard, first, retry):
    shard.arrive("reset", retry=first)
    shard.arrive("given up", retry=None)
    shard.settle("reset", UNSENT)
    shard.arrive("retry", retry=retry)
    assert open_calls(shard) == {"retry"}


def test_tries_that_were_seen_are_not_watched_for_though_one_with_no_count_came_between(shard):
    for count in (0, 1):
        shard.arrive(f"try {count}", retry=count)
        shard.settle(f"try {count}", UNSENT)
    shard.arrive("no count", retry=None)
    shard.arrive("try 2", retry=2)
    shard.record("try 2", Stamp(1))
    shard.settle("try 2", RESET)
    assert isinstance(shard.arrive("next", retry=1), commands.Replay)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="If the client that left had retried, the requests would be the same.",
)
def test_a_retry_ends_its_own_try_though_another_client_has_left_for_good(shard):
    shard.arrive("given up", retry=0)
    shard.arrive("another client's", retry=0)
    shard.settle("another client's", UNSENT)
    shard.arrive("retry", retry=1)
    assert open_calls(shard) == {"retry"}


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="The retry of the sample that was turned away is the same request.",
)
def test_a_late_retry_makes_no_call_while_a_sample_that_was_turned_away_has_yet_to_come_back(shard):
    answered(shard, "last retry", 2)
    for n in range(limits.LATE_TRY_SAMPLES):
        sample(shard, n)
    shard.arrive("turned away", retry=0)
    assert isinstance(shard.arrive("late", retry=1), commands.Refused)


UNTOLD = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="A client that gave up one of the open tries sends the same."
)


@pytest.mark.parametrize("others_lose", [1, pytest.param(2, marks=UNTOLD)])
def test_tries_that_other_clients_lose_leave_a_client_a_retry_for_a_fault_of_its_own(shard, others_lose):
    counts = dict.fromkeys("abc", 0)
    for client in counts:
        shard.arrive(f"{client}/0", retry=0)
    for lost in range(1, others_lose + 1):
        shard.arrive(f"after losing {lost}", retry=lost)
        for client, count in counts.items():
            if f"{client}/{count}" not in open_calls(shard):
                counts[client] += 1
                shard.arrive(f"{client}/{count + 1}", retry=count + 1)
    assert min(counts.values()) < 2, "Every client is on its last try."


def test_a_try_that_was_given_up_is_not_sent_though_its_worker_missed_the_word_to_end_it(shard):
    for id in "given up", "another client's":
        shard.arrive(id, retry=0)
    shard.arrive("retry", retry=1)
    assert shard.ask(commands.Begin("r", "given up")) == shard.record("given up", Stamp(1)) == DISPLACED


def streaming(shard, *attempts):
    for id in attempts:
        shard.arrive(id, retry=0)
        assert shard.ask(commands.Begin("r", id)) == Done()


def test_a_retry_spares_the_other_streams_that_have_begun(shard):
    streaming(shard, "a", "b")
    for id in "cd":
        shard.arrive(id, retry=0)
    shard.arrive("retry", retry=1)
    assert open_calls(shard) == {"a", "b", "retry"}
    assert from_record(record_of(shard.book.rollouts["r"])).whole(1).calls["a"].claim.streaming


@pytest.mark.parametrize("clients", [1, 4])
def test_streams_whose_keep_alives_a_proxy_kept_are_ended_by_their_retries(shard, clients):
    """The first of these retries is also what another client sends when its first try is lost."""
    streaming(shard, *(f"{n}/0" for n in range(clients)))
    for n in range(clients):
        shard.arrive(f"{n}/1", retry=1)
    assert open_calls(shard) == {f"{n}/1" for n in range(clients)}


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="Another client's retry, whose first try was lost, is the same request.",
)
def test_a_retry_ends_its_own_stream_that_has_begun_beside_a_later_one(shard):
    streaming(shard, "given up", "another client's")
    shard.arrive("retry", retry=1)
    assert "given up" not in open_calls(shard)


@pytest.mark.parametrize("replayed", [False, True])
def test_a_sample_with_no_key_is_not_taken_for_the_lost_try_of_a_keyed_call(run, replayed):
    if replayed:
        run.call("first", "q", key=b"key", retry=0, outcome=RESET)
    run.call("x", "q", key=b"key", retry=1, outcome=RESET)
    run.arrive("replay", "q", retry=0)
    assert isinstance(run.arrive("another sample", "q", retry=0), commands.Generate)
