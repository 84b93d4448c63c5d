"""A worker that was slow gets its load back in steps."""

from types import SimpleNamespace

from msgspec.structs import replace

from rollbook.config import Config, Host
from rollbook.core.cluster.run import Quarantine, Run
from rollbook.protocol.workers.lateness import Lateness
from rollbook.server.calls.comeback import Comeback
from rollbook.server.calls.signpost import Redirect, Signpost

ROLLOUTS = [f"r{number}" for number in range(200)]


def kept_each_second(capacity, seconds):
    """Its requests wait for as long as it takes to work off what is beyond its `capacity`."""
    comeback, kept, backlog = Comeback(lateness := Lateness()), [], 0
    comeback.begin()
    for second in range(seconds):
        kept.append(sum(not comeback.under_way or comeback.keeps(each, second) for each in ROLLOUTS))
        backlog = max(0, backlog + kept[-1] - capacity)
        for _ in range(kept[-1]):
            lateness.note(second, backlog / capacity)
    return kept, comeback


def test_one_that_is_still_slow_keeps_about_what_it_can_serve():
    kept, comeback = kept_each_second(70, 300)
    assert comeback.under_way and max(kept) < 100 and sum(kept[100:]) / 200 > 35


def test_one_that_has_recovered_gets_everything_back_and_is_then_left_alone():
    kept, comeback = kept_each_second(1000, 90)
    assert kept == sorted(kept) and kept[0] < 40 and kept[25] == len(ROLLOUTS) and not comeback.under_way


async def test_only_first_tries_are_sent_on_and_only_after_a_quarantine_for_slowness():
    hosts = [Host(name=f"h{at}", address="127.0.0.1", port=8000 + 100 * at, dir=f"/h{at}") for at in range(2)]
    config = Config(token="a-token-for-tests", upstreams=["http://127.0.0.1:1/v1"], hosts=hosts, workers=1)
    sound = Run("c", ("h0", "h1"), 1, roster={"h0/w0": 1, "h1/w0": 2})
    view = SimpleNamespace(run=sound, listeners=[])
    process = SimpleNamespace(name="h0/w0", host="h0", view=view)
    worker = SimpleNamespace(process=process, draining=False, lateness=Lateness())
    signpost = Signpost(config, worker, "http://127.0.0.1:8000")

    def sent_on(reason, retry):
        view.run = replace(sound, quarantined={"h0/w0": Quarantine(reason, "", 0)})
        view.listeners[0]()
        view.run = sound
        headers = {"host": "127.0.0.1:8000", "x-api-key": config.token, "x-stainless-lang": "python"}
        headers["x-stainless-retry-count"] = retry
        answers = [signpost.answer(headers, f"/r/{each}/v1/messages", each) for each in ROLLOUTS]
        assert all(isinstance(each, Redirect) and ":8100/" in each.location for each in answers if each)
        return sum(map(bool, answers))

    assert sent_on("flapping", "0") == sent_on("slow", "1") == 0
    assert 150 < sent_on("slow", "0") < len(ROLLOUTS)
