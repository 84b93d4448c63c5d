"""The two properties of samples, over random stories with restores, rewinds and agents that outlive them."""

import copy
import os
from contextlib import suppress
from random import Random
from typing import NamedTuple

import pytest

from rollbook.core import commands
from rollbook.core.call import RESET, UNKNOWN
from tests.core.agents import CHANGES, KINDS, Agent, TurnedAway, World
from tests.core.shard import Run, proofs

SEEDS = range(int(os.environ.get("ROLLBOOK_TEST_STORIES", "20")))
"""Of each kind of agent."""
pytestmark = [pytest.mark.parametrize("kind", KINDS), pytest.mark.parametrize("change", CHANGES)]


class Story(NamedTuple):
    trained: set[str]
    lacked: set[str]
    """The trained replies that the rewarded agent did not use."""
    lookalikes: set[str]
    """Those of them with the very same prompt and reply as one that it did.

    With no marks, so is one whose whole prompt and reply its changed history came to start with."""
    proven: set[str]


def go_back(run, scope, rng):
    if rng.random() < 0.5:
        run.restore(scope)
        run.steps()
    else:
        lives = {"r": run.book.branch("r").life}
        run.ask(commands.Rewind(scope, str(scope), lives, refuse_old_keys=False))


def has_new_key(agent):
    key, new = agent.sender, agent.world.key()
    return key and (key.timeline, key.life) == (new.timeline, new.life)


def live_on(old):
    with suppress(TurnedAway):
        old.wander()


def next_life(old):
    """Returns the copy that goes on from a checkpoint, and whether `one_agent` is true of it."""
    world, run, rng = old.world, old.world.run, old.rng
    earlier = old.wander()
    held = old.ask(held=True) if rng.random() < 0.3 else None
    exact = rng.random() < 0.75
    scope, new = run.seal(), copy.copy(old) if exact else rng.choice(earlier)
    verdicts = proofs(run, scope)
    if held:
        old.use(held)
    if rng.random() < 0.5:
        old.wander()
    assert proofs(run, scope) == verdicts
    go_back(run, scope, rng)
    survives, new.sent_back_by_key = rng.random() < 0.4, frozenset()
    if new.sender and rng.random() < 0.5:  # It starts from a disk, so it is given a key.
        new.sender, old.sender = world.key(), world.key() if rng.random() < 0.3 else old.sender
    for act in rng.choice([new.run_the_tool_again, new.step]), new.step, new.wander:
        if survives:
            live_on(old)
        act()
    return new, exact and not survives


def next_life_with_an_ack(old):
    """The checkpoint has its last reply as unconfirmed, and the trainer acks that for the copy."""
    world, run, rng = old.world, old.world.run, old.rng
    old.wander()
    old.use(old.ask(rng.choice([RESET, UNKNOWN])))
    go_back(run, run.seal(), rng)
    new = copy.copy(old)
    new.sender, new.sent_back_by_key = old.sender and world.key(), frozenset()
    for act in rng.sample([run.seal, new.compact, run.seal], rng.randint(0, 3)):
        act()
    assert isinstance(run.declare(ack=new.last), commands.Declared)
    new.step(), new.wander()
    return new, True


def play(kind, change, seed, *, recur=False, travel="ledger", next_life=next_life):
    world = World(run := Run(travel), rng := Random(f"{kind} {change} {seed}"), recur=recur)
    agent, alone = Agent(world, kind, change, world.key() if seed % 5 else None), True
    agent.step(), agent.wander()
    try:
        for _ in range(lives := rng.randint(0, 3)):
            agent, undisturbed = next_life(old := agent)
            alone &= undisturbed
        agent.step()
    except TurnedAway:
        assert recur, "Only a history that has come to equal a discarded one may be refused"
        return Story(set(), set(), set(), set())
    last, one_agent = rng.choice([agent.last, None]), alone and rng.random() < 0.5
    used = sorted(agent.used) if rng.random() < 0.2 else []
    if rng.random() < 0.3:
        with suppress(TurnedAway):
            agent.miss_a_reply()
    word = {"ending": rng.choice(["finished", "cancelled"]), "ack": last, "used": tuple(used)}
    if isinstance(answer := run.declare(**word, one_agent=one_agent), commands.Refused):
        assert answer.code == "agent_unknown" and lives and not (last or one_agent)
        answer = run.declare(**word | {"ending": "cancelled"})
    assert isinstance(answer, commands.Declared)

    proven = {*used, last} - {None}
    if one_agent or not lives:
        proven |= agent.sent_back
    elif has_new_key(agent) and (proven or not has_new_key(old)):
        proven |= agent.sent_back_by_key
    while more := {id for call in proven for id in agent.before[call]} - proven:
        proven |= more
    trained, had = run.trained(), {world.tokens[call] for call in agent.used}
    run.round_trip()
    assert run.trained() == trained
    lacked = trained - agent.used
    if lacked and kind != "tools" and change != "append":
        had |= {prompt[: len(world.tokens[call])] for prompt in agent.prompts for call in lacked}
    return Story(trained, lacked, {call for call in lacked if world.tokens[call] in had}, proven)


@pytest.mark.parametrize("travel", ["ledger", "archive"])
def test_where_replies_recur_only_a_lookalike_of_one_that_it_had_may_take_its_place(kind, change, travel):
    stories = [play(kind, change, seed, recur=True, travel=travel) for seed in SEEDS]
    assert sum(bool(story.trained) for story in stories) > len(SEEDS) / 3
    assert [seed for seed in SEEDS if stories[seed].lacked != stories[seed].lookalikes] == []


@pytest.mark.parametrize("travel", ["ledger", "archive"])
@pytest.mark.parametrize("next_life", [next_life, next_life_with_an_ack])
def test_every_proven_reply_is_trained_on_and_none_that_the_agent_lacked(kind, change, travel, next_life):
    stories = [play(kind, change, seed, travel=travel, next_life=next_life) for seed in SEEDS]
    assert [seed for seed in SEEDS if stories[seed].lacked] == []
    assert sum(len(story.proven) for story in stories) > len(SEEDS)
    assert [seed for seed in SEEDS if stories[seed].proven - stories[seed].trained] == []
