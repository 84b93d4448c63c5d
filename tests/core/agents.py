"""Agents that know which replies they have. Their requests go through the real fingerprints to one shard."""

import copy
from itertools import count
from typing import NamedTuple

from rollbook.core import commands
from rollbook.core.call import RESET, TAKEN, UNKNOWN, Stamp
from rollbook.core.request import CallRequest, Sender
from rollbook.wire import marks, rows
from rollbook.wire.chat import ChatRequest
from rollbook.wire.engine_answer import Generation
from rollbook.wire.token_request import TokenRequest

KINDS = "tools", "text", "ids"
CHANGES = "append", "prune", "window", "clock", "edit"
LIKELY = "ls", "Run the tests.", "Run the tests. They pass."


class TurnedAway(Exception):
    pass


class Turn(NamedTuple):
    call: str
    reply: dict | list
    result: str


def spelled(prompt):
    return tuple(each["content"] if isinstance(each, dict) else each for each in prompt)


class World:
    """A run, and a model. If replies `recur`, it has only a few, and they are likely ones."""

    def __init__(self, run, rng, *, recur):
        self.run, self.rng, self.recur, self.numbers = run, rng, recur, count(1000)
        self.replies = {}
        self.tokens = {}
        """Each call's prompt and reply, without tool calls."""

    def key(self):
        return Sender(self.run.run.timeline, self.run.book.branch("r").life, str(next(self.numbers)))

    def ask(self, kind, prompt, sender, outcome, *, held):
        """Returns the call whose reply was sent."""
        run, id = self.run, f"{next(self.numbers):09x}"
        if kind == "ids":
            parsed = TokenRequest({}, rows.ids_text(prompt))
            parsed.link(run.ask(commands.ListReplies("r")))
        else:
            parsed = ChatRequest({"messages": copy.deepcopy(prompt)})
        request = CallRequest(
            "r", parsed.fingerprint, marks=parsed.marks, echoes=parsed.echoes, sender=sender
        )
        if isinstance(answer := run.ask(commands.Arrive(id, request, run.epoch)), commands.Refused):
            raise TurnedAway(answer.code)
        call = run.book.branch("r").claimed_by(id).id
        draft = self._generate(id, kind, prompt, parsed) if call == id else None
        assert run.ask(commands.Record("r", id, draft, Stamp(run.epoch, held))) == commands.Done()
        run.settle(id, outcome)
        return call

    def _generate(self, id, kind, prompt, parsed):
        words = self.rng.choice(LIKELY) if self.recur else f"As {id} shows, the fault is in {id}."
        ids, message = [*words.encode(), 2], {"role": "assistant", "content": words}
        if kind == "tools":
            message["tool_calls"] = [
                {"id": "functions.bash:0", "function": {"name": "bash", "arguments": "{}"}}
            ]
        completion, logprobs = {"id": id, "choices": [{"message": message}]}, [-0.01 if self.recur else -1.0]
        made = Generation(completion, parsed.prompt if kind == "ids" else b"1,", ids, logprobs * len(ids))
        draft = commands.Draft(parsed.history_digest(made), rows.pack(b"{}", b"{}", made, None)[0], b"row")
        marks.add(completion)
        self.replies[id] = ids if kind == "ids" else message
        self.tokens[id] = spelled([*prompt, *(ids if kind == "ids" else [message])])
        return draft


class Agent:
    """Its fields are replaced and never changed, so a shallow copy is a snapshot."""

    def __init__(self, world, kind, change, sender):
        self.world, self.rng, self.kind, self.change, self.sender = world, world.rng, kind, change, sender
        self.task, self.turns, self.waiting_on, self.last = "Fix it.", (), None, None
        self.used, self.prompts = frozenset(), ()
        self.sent_back = frozenset()
        """The replies that its requests have had whole, or with their marks."""
        self.sent_back_by_key = frozenset()
        self.before = {}
        """For each reply that it used, the one that its request sent back."""

    def prompt(self):
        task = f"It is {next(self.world.numbers)}. " * (self.change == "clock") + self.task
        turns = self.turns[-2:] if self.change == "window" else self.turns
        if self.change == "prune":
            turns = [*(turn._replace(result="(omitted)") for turn in turns[:-1]), *turns[-1:]]
        if self.kind == "ids":
            rest = (id for turn in turns for id in (*turn.reply, 1, *turn.result.encode(), 2, 3))
            return [1, *task.encode(), 2, 3, *rest]
        messages = [{"role": "user", "content": task}]
        for _, reply, result in turns:
            calls = reply.get("tool_calls")
            role = {"role": "tool", "tool_call_id": calls[0]["id"]} if calls else {"role": "user"}
            messages += reply, role | {"content": result}
        return messages

    def result(self):
        return (
            self.rng.choice(["ok", "failed"]) if self.world.recur else f"{next(self.world.numbers)} passed."
        )

    def ask(self, outcome=TAKEN, *, held=False):
        self.waiting_on = self.waiting_on or self.prompt()
        call = self.world.ask(self.kind, self.waiting_on, self.sender, outcome, held=held)
        self.sent_back, self.sent_back_by_key = (
            self.sent_back | self.shows,
            self.sent_back_by_key | self.shows,
        )
        self.prompts += (spelled(self.waiting_on),)
        return call

    @property
    def shows(self):
        return {turn.call for turn in self.turns[-1:] if self.kind == "tools" or self.change != "edit"}

    def use(self, call):
        reply = self.world.replies[call]
        if self.change == "edit":
            reply = [*reply[:14], 2] if self.kind == "ids" else reply | {"content": reply["content"][:14]}
        self.before, self.used, self.last = self.before | {call: self.shows}, self.used | {call}, call
        self.turns, self.waiting_on = (*self.turns, Turn(call, reply, self.result())), None

    def step(self):
        self.use(self.ask())

    def draw_twice(self):
        self.use(self.rng.choice([self.ask(), self.ask()]))

    def read_and_reset(self):
        """Only a mark is sure to settle the doubt."""
        self.use(self.ask(self.rng.choice([RESET, UNKNOWN]) if self.kind == "tools" else TAKEN))

    def miss_a_reply(self):
        self.ask(self.rng.choice([TAKEN, TAKEN, RESET, UNKNOWN]))

    def run_the_tool_again(self):
        again = (turn._replace(result=self.result()) for turn in self.turns[-1:])
        self.turns, self.waiting_on = (*self.turns[:-1], *again), None

    def compact(self):
        self.task, self.turns, self.waiting_on = f"So far, {next(self.world.numbers)} are fixed.", (), None

    def wander(self):
        """Returns a snapshot from before each thing that it did."""
        habits = (
            self.draw_twice,
            self.read_and_reset,
            self.miss_a_reply,
            self.run_the_tool_again,
            self.compact,
        )
        snapshots = []
        for act in self.rng.choices([self.step, *habits], [6, 1, 1, 2, 2, 1], k=self.rng.randint(1, 4)):
            snapshots.append(copy.copy(self))
            act()
        return snapshots
