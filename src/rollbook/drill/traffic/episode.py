"""What an agent knows, and the request that follows from it.

An `Episode` is immutable, so keeping one is a sandbox snapshot. Its next request is a pure function of it, so
a restored agent repeats the request that it was waiting on, as a real one does.
"""

import math
import random
from dataclasses import dataclass, replace
from functools import lru_cache
from itertools import accumulate
from typing import Any, Literal

import msgspec

from rollbook.drill.record import JUDGE, OwnSettings, Role, digest, reply_digest
from rollbook.drill.traffic.connection import Piece
from rollbook.drill.traffic.profile import Profile
from rollbook.stub import outline

_BLOCK_BYTES = 512
_RUN_BLOCKS = 32
"""Text is taken in runs of this many, since each piece of a request costs more than its bytes do."""
_LATENCY_SIGMA = math.log(8) / 2.326
_GOLDEN_RATIO = (1 + 5**0.5) / 2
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
    messages: tuple[Piece, ...]
    """Pieces of JSON, most of them shared with other episodes."""
    history: str
    """A digest of the messages."""
    parent: str | None = None
    replies: tuple[Reply, ...] = ()
    """Those to this turn, while the agent asks for more."""
    sampled: tuple[str, ...] = ()
    """The calls of earlier turns that were asked more than once. A later request quotes only one of each."""
    rerun: int = 0
    """The timeline in which the last tool was run again, which its output shows."""
    ending: Literal["finish", "cancel"] | None = None
    outline: str = ""
    """Of the messages, if the stub is not to read them."""
    key: str = ""
    key_timeline: int = 0
    """The one that its API key names. A memory image keeps its key, and a disk's copy gets a new one."""
    life: int = 1

    @property
    def side_calls(self) -> list[str]:
        """The replies that it has read, and that its history may not show."""
        return [*self.sampled, *(reply.call for reply in self.replies)]

    def from_disk(self, timeline: int) -> "Episode":
        """Its log ends with the last tool call, so it runs that again, and has lost this turn's replies."""
        return replace(self, replies=(), rerun=timeline) if self.parent else self

    def transcript(self) -> tuple[tuple[Piece, ...], str]:
        """`messages` and `history`, as the last run of the tool leaves them."""
        if not self.rerun:
            return self.messages, self.history
        ending = b'Done in 0.%d s."}' % self.rerun
        return (*self.messages[:-1], ending), digest(self.history, self.rerun)


@dataclass(frozen=True, slots=True)
class Request:
    body: list[Piece]
    """Unclosed, so that `stream` can be added."""
    identity: str
    key: str
    """An idempotency key: unlike `identity`, it tells a resample from the request that it repeats."""
    role: Role
    latency_s: float
    varied: bool
    model: str = "stub"

    def parts(self, *, stream: bool) -> list[Piece]:
        return [*self.body, b',"stream":true}' if stream else b"}"]


def _outline_of(episode: Episode) -> str:
    """As the last run of the tool leaves it."""
    reran = episode.outline and episode.rerun
    return episode.outline + outline.part(str(episode.rerun), 0) if reran else episode.outline


@lru_cache(2**14)
def _first_draw(seed: str) -> float:
    return random.Random(seed).random()


def agent_of(rollout: str) -> int:
    return int(rollout.split("-")[-2])


def is_outlined(rollout: str, profile: Profile) -> bool:
    """The other agents are evenly spread, from the first on, so that even a small run has some."""
    return agent_of(rollout) * _GOLDEN_RATIO % 1 >= 1 - profile.outlined and profile.steered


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
        blocks = [_encode(text[at : at + step])[1:-1] for at in range(0, len(text) - step, step)]
        self._code, self._edges = memoryview(b"".join(blocks)), [0, *accumulate(map(len, blocks))]

    def begin(self, agent: int, number: int) -> Episode:
        profile, rollout = self._profile, f"{self._run}-{agent}-{number}"
        # First rollouts start at any length, so that sizes are those of a long run from the start.
        turn = 0 if number else agent // profile.group * 7 % profile.turns
        task = f"{self._seed}/{agent // profile.group}/{number}"
        size_kb = profile.first_kb + turn * self._growth_kb
        messages = (
            b'{"role":"system","content":"You are a careful coding agent."},{"role":"user","content":"',
            *self._text(random.Random(task), size_kb),
        )
        parts = outline.part(task, int(1000 * size_kb)) if is_outlined(rollout, profile) else ""
        return Episode(number, rollout, turn, messages, digest(task, turn), outline=parts)

    def own_settings(self, episode: Episode) -> OwnSettings | None:
        share = self._profile.started
        if not share or (rng := random.Random(f"{self._seed}/{episode.rollout}/start")).random() >= share:
            return None
        return OwnSettings(train=rng.random() > 1 / 3, max_calls=rng.randint(1, 8))

    def roles(self, episode: Episode) -> list[Role]:
        """One for each reply that the agent wants to this turn."""
        profile, draw = self._profile, _first_draw(self._purpose(episode, "second"))
        if draw < profile.resample:
            return ["next", "resample"]
        if draw < profile.resample + profile.fork:
            return ["next", "fork"]
        if draw < profile.resample + profile.fork + profile.parallel and self._varies(episode):
            rng = self._rng(episode, "second")
            rng.random()
            return ["parallel"] * rng.choice((2, 3, 4, 8))
        return ["next"]

    def acks(self, episode: Episode) -> bool:
        """Whether its trainer wants every side call trained on."""
        return self._habit(episode) >= self._profile.varied / 2

    def request(self, episode: Episode, speed: float, role: Role | None = None) -> Request:
        profile, role = self._profile, role or self.roles(episode)[len(episode.replies)]
        rng, varied = self._rng(episode, "request"), self._varies(episode)
        seed = rng.getrandbits(31) + (role == "fork")
        latency_s = (
            min(profile.latency_s * rng.lognormvariate(0, _LATENCY_SIGMA), profile.max_latency_s) / speed
        )
        steering: dict[str, Any] = {"latency_s": round(latency_s, 4), "tokens": profile.reply_tokens}
        steering["reasoning"] = False
        steering["tool_calls"] = rng.choices((0, 1, 2), (3, 6, 1))[0]
        if varied:
            steering["vary"] = True
        if episode.outline:
            steering["outline"] = _outline_of(episode)
        rest = b'],"tools":%b,"seed":%d' % (_TOOLS, seed) + profile.greedy * b',"temperature":0'
        rest += b',"top_k":%d' % profile.top_k if profile.top_k else b""
        rest += profile.steered * (b',"stub":' + _encode(steering))
        messages, history = episode.transcript()
        judged = profile.judged and _first_draw(self._purpose(episode, "model")) < profile.judged
        model = JUDGE if judged else "stub"
        body = [b'{"model":"%b","messages":[' % model.encode(), *messages, rest]
        identity = digest(episode.rollout, history, seed)
        return Request(body, identity, f"{identity}-{role}", role, round(latency_s, 4), varied, model)

    def advance(self, episode: Episode, reply: Reply) -> Episode:
        """Take a reply. With the last that this turn wants, go on from one of them."""
        wanted = len(self.roles(episode))
        if wanted == 1:
            return self.go_on(episode, reply)
        episode = replace(episode, replies=(*episode.replies, reply))
        if len(episode.replies) < wanted:
            return episode
        return self.go_on(episode, self._rng(episode, "choice").choice(episode.replies))

    def go_on(self, episode: Episode, reply: Reply) -> Episode:
        rng, (messages, history) = self._rng(episode, "advance"), episode.transcript()
        heads = [
            b',{"role":"tool","tool_call_id":%b,"content":"' % _encode(call["id"])
            for call in reply.message.get("tool_calls") or ()
        ] or [b',{"role":"user","content":"']
        said = b"," + _encode(reply.message)
        # Ids count toward no size, since the check of tokens plays this again without their marks.
        ids = sum(len(call["id"]) for call in reply.message.get("tool_calls") or ())
        size_kb = max(0, self._growth_kb - (len(said) - ids) / 1000) * rng.expovariate(1) / len(heads)
        results = [piece for head in heads for piece in (head, *self._text(rng, size_kb))]
        if parts := _outline_of(episode):
            parts += outline.of_reply(reply.message)
            parts += outline.part(episode.rollout + history, sum(map(len, results)) - ids)
        return replace(
            episode,
            outline=parts,
            turn=episode.turn + 1,
            messages=(*messages, said, *results),
            history=digest(history, reply_digest(reply.message)),
            parent=reply.call,
            replies=(),
            sampled=tuple(episode.side_calls),
            rerun=0,
            ending="finish" if episode.turn + 1 >= self._profile.turns else None,
        )

    def _varies(self, episode: Episode) -> bool:
        return bool(self._profile.varied) and self._habit(episode) < self._profile.varied

    def _habit(self, episode: Episode) -> float:
        """From 0 to 1, and the same for a whole rollout."""
        return int(digest(self._seed, episode.rollout.removeprefix(self._run))[:8], 16) / 16**8

    def _rng(self, episode: Episode, purpose: str) -> random.Random:
        return random.Random(self._purpose(episode, purpose))

    def _purpose(self, episode: Episode, purpose: str) -> str:
        return f"{self._seed}/{episode.rollout.removeprefix(self._run)}/{episode.turn}/{purpose}"

    def _text(self, rng: random.Random, size_kb: float) -> list[Piece]:
        """The rest of a message whose content has been opened."""
        pieces: list[Piece] = []
        for left in range(round(size_kb * 1000 / _BLOCK_BYTES), 0, -_RUN_BLOCKS):
            first = rng.randrange(len(self._edges) - _RUN_BLOCKS)
            pieces.append(self._code[self._edges[first] : self._edges[first + min(left, _RUN_BLOCKS)]])
        return [*pieces, b'Done."}']
