"""What an agent knows, and the request that follows from it.

An `Episode` is immutable, so keeping one is a sandbox snapshot. Its next request is a pure function of it, so
a restored agent repeats the request that it was waiting on, as a real one does.
"""

import math
import random
from dataclasses import dataclass, replace
from typing import Any, Literal

import msgspec

from rollbook.drill.record import Role, digest, reply_digest
from rollbook.drill.traffic.profile import Profile

_BLOCK_BYTES = 512
_LATENCY_SIGMA = math.log(8) / 2.326
_encode = msgspec.json.encode
_TOOLS = _encode(
    [
        {
            "type": "function",
            "function": {
                "name": name,
                "description": f"Takes a {argument}.",
                "parameters": {"type": "object", "properties": {argument: {"type": "string"}}},
            },
        }
        for name, argument in (("bash", "command"), ("read_file", "path"), ("search", "pattern"))
    ]
)


@dataclass(frozen=True, slots=True)
class Reply:
    call: str
    message: dict[str, Any]


@dataclass(frozen=True, slots=True)
class Episode:
    number: int
    """How many rollouts this agent has played before."""
    rollout: str
    turn: int
    messages: tuple[bytes, ...]
    """Pieces of JSON, most of them shared with other episodes."""
    history: str
    """A digest of the messages."""
    parent: str | None = None
    first_sample: Reply | None = None
    """The reply to this turn, while the agent asks for a second."""
    sampled: tuple[str, ...] = ()
    """The calls of turns that were asked twice. A later request quotes only one of each pair."""
    ending: Literal["finish", "cancel"] | None = None


@dataclass(frozen=True, slots=True)
class Request:
    body: list[bytes]
    """Unclosed, so that `stream` can be added."""
    identity: str
    key: str
    """An idempotency key: unlike `identity`, it tells a resample from the request that it repeats."""
    role: Role
    latency_s: float

    def parts(self, *, stream: bool) -> list[bytes]:
        return [*self.body, b',"stream":true}' if stream else b"}"]


class Script:
    """Writes the conversations of one run."""

    def __init__(self, run: str, seed: int, profile: Profile) -> None:
        self._run, self._seed, self._profile = run, seed, profile
        self._growth_kb = (profile.last_kb - profile.first_kb) / max(1, profile.turns - 1)
        rng = random.Random(seed)
        names = ["_".join(rng.randbytes(rng.randint(1, 3)).hex() for _ in range(2)) for _ in range(2000)]
        shapes = (
            '    {} = {}("{}")\n',
            "def {}({}, {}):\n",
            "\t# {} → {}, {}\n",
            "    return {}[{}] or {}\n",
        )
        text = "".join(rng.choice(shapes).format(*rng.choices(names, k=3)) for _ in range(60_000))
        step = _BLOCK_BYTES * 95 // 100  # Escapes take the rest.
        self._blocks = [_encode(text[at : at + step])[1:-1] for at in range(0, len(text) - step, step)]

    def begin(self, agent: int, number: int) -> Episode:
        profile, rollout = self._profile, f"{self._run}-{agent}-{number}"
        # First rollouts start at any length, so that sizes are those of a long run from the start.
        turn = 0 if number else agent // profile.group * 7 % profile.turns
        task = f"{self._seed}/{agent // profile.group}/{number}"
        messages = (
            b'{"role":"system","content":"You are a careful coding agent."},{"role":"user","content":"',
            *self._text(random.Random(task), profile.first_kb + turn * self._growth_kb),
        )
        return Episode(number, rollout, turn, messages, digest(task, turn))

    def request(self, episode: Episode, speed: float) -> Request:
        profile = self._profile
        rng = self._rng(episode, "request")
        role = (self._second_sample(episode) if episode.first_sample else None) or "next"
        seed = rng.getrandbits(31) + (role == "fork")
        latency_s = (
            min(profile.latency_s * rng.lognormvariate(0, _LATENCY_SIGMA), profile.max_latency_s) / speed
        )
        steering = {"latency_s": round(latency_s, 4), "tokens": profile.reply_tokens, "reasoning": False}
        steering["tool_calls"] = rng.choices((0, 1, 2), (3, 6, 1))[0]
        rest = b'],"tools":%b,"seed":%d' % (_TOOLS, seed) + profile.steered * (
            b',"stub":' + _encode(steering)
        )
        body = [b'{"model":"stub","messages":[', *episode.messages, rest]
        identity = digest(episode.rollout, episode.history, seed)
        return Request(body, identity, f"{identity}-{role}", role, round(latency_s, 4))

    def advance(self, episode: Episode, reply: Reply) -> Episode:
        if not episode.first_sample and self._second_sample(episode):
            return replace(episode, first_sample=reply, sampled=(*episode.sampled, reply.call))
        rng = self._rng(episode, "advance")
        sampled = (*episode.sampled, reply.call) if episode.first_sample else episode.sampled
        if episode.first_sample and rng.random() < 0.5:
            reply = episode.first_sample
        heads = [
            b',{"role":"tool","tool_call_id":%b,"content":"' % _encode(call["id"])
            for call in reply.message.get("tool_calls") or ()
        ] or [b',{"role":"user","content":"']
        said = b"," + _encode(reply.message)
        size_kb = max(0, self._growth_kb - len(said) / 1000) * rng.expovariate(1) / len(heads)
        results = [piece for head in heads for piece in (head, *self._text(rng, size_kb))]
        return replace(
            episode,
            turn=episode.turn + 1,
            messages=(*episode.messages, said, *results),
            history=digest(episode.history, reply_digest(reply.message)),
            parent=reply.call,
            first_sample=None,
            sampled=sampled,
            ending="finish" if episode.turn + 1 >= self._profile.turns else None,
        )

    def _second_sample(self, episode: Episode) -> Role | None:
        draw = self._rng(episode, "second").random()
        if draw < self._profile.resample:
            return "resample"
        return "fork" if draw < self._profile.resample + self._profile.fork else None

    def _rng(self, episode: Episode, purpose: str) -> random.Random:
        return random.Random(
            f"{self._seed}/{episode.rollout.removeprefix(self._run)}/{episode.turn}/{purpose}"
        )

    def _text(self, rng: random.Random, size_kb: float) -> list[bytes]:
        """The rest of a message whose content has been opened."""
        return [*rng.choices(self._blocks, k=round(size_kb * 1000 / _BLOCK_BYTES)), b'Done."}']
