"""The runner says what it knows of the replies that an agent used."""

import asyncio

import pytest

from rollbook.trainers import AgentFailed, Outcome
from tests.trainers.agents import ask, calls_of, get_stuck, run

pytestmark = pytest.mark.filterwarnings("ignore::rollbook.UnprovenWarning")


async def thread(episode, opening, turns=1):
    messages, calls = [{"role": "user", "content": opening}], []
    for _ in range(turns):
        call, message = await ask(episode, messages)
        messages += [message, {"role": "user", "content": "Go on."}]
        calls.append(call)
    return calls


class Stepper:
    """Makes each step one fresh prompt, so that no request proves a reply."""

    def __init__(self, outcome):
        self._outcome = outcome

    async def __call__(self, episode):
        self.calls = [call for step in range(3) for call in await thread(episode, f"Step {step}")]
        return self._outcome(self.calls)


def test_replies_that_no_request_proves_are_trained_on_if_the_agent_names_them(launch):
    agent = Stepper(lambda calls: Outcome(1, calls[-1], tuple(calls)))
    assert calls_of(run(launch(agent), "a")) == agent.calls


def test_an_agent_that_proves_under_half_of_its_replies_stops_the_job_unless_it_means_to(launch):
    with pytest.raises(AgentFailed, match=r"2 of its 3 replies.*`used`"):
        run(launch(Stepper(lambda calls: Outcome(1, calls[-1]))), "a")
    agent = Stepper(lambda calls: Outcome(1, calls[-1], []))
    assert calls_of(run(launch(agent), "a")) == agent.calls[-1:]


@pytest.mark.parametrize("used", ["chatcmpl-1", [{"id": "chatcmpl-1"}]])
def test_used_must_be_a_list_of_ids(launch, used):
    with pytest.raises(AgentFailed, match="`used` must be a list"):
        run(launch(Stepper(lambda calls: Outcome(1, calls[-1], used)), tries=1), "a")


def test_an_agent_whose_latest_reply_is_unknown_keeps_the_others_if_they_are_half(launch):
    calls = []

    async def agent(episode):
        calls[:] = await thread(episode, "Work", turns=int(episode.task["prompt"]))
        for _ in range(2):
            await thread(episode, "Draw twice")
        return Outcome(1, "latest")

    runner = launch(agent, tries=1)
    assert calls_of(run(runner, "4")) == calls[:3]
    with pytest.raises(AgentFailed, match="3 of its 3 replies"):
        run(runner, "1")


class Compacter:
    """Its snapshot falls between two threads, and it gives no ids."""

    def __init__(self):
        self.calls = {}

    async def __call__(self, episode):
        episode.snapshot = lambda _: "compacted"
        self.calls["a"] = await thread(episode, episode.restored or "Work", turns=3)
        if not episode.restored:
            await asyncio.Event().wait()
        return Outcome(1, "latest")


def test_a_resumed_agent_keeps_the_thread_before_its_snapshot(either, tmp_path):
    get_stuck(runner := either(old := Compacter()), old, "a")
    runner.save(tmp_path / "1", 1)
    runner.close()
    (runner := either(new := Compacter())).restore(tmp_path / "1", 1)
    assert calls_of(run(runner, "a")) == old.calls["a"][:2] + new.calls["a"]
