"""The shape of a drill's traffic."""

from msgspec import Struct
from msgspec.structs import replace

from rollbook.drill.record import Way


class Profile(Struct, frozen=True):
    """The defaults are a coding agent's. A rollout makes a call about every `cycle_s`."""

    rollouts: int = 200
    """How many are alive at once."""
    turns: int = 33
    group: int = 16
    """Rollouts that share a first prompt."""
    first_kb: float = 50
    last_kb: float = 320
    reply_tokens: int = 300
    latency_s: float = 3.0
    """The median generation. They are log-normal, and 8 times as long at the 99th percentile."""
    max_latency_s: float = 60
    think_s: float = 4.0
    """The mean time between a reply and the next call."""
    hasty: float = 0.1
    """The share of calls that follow their parent at once, on another worker."""
    at_home: bool = False
    """Each rollout's calls go to the worker that `base_url` names. Otherwise each goes to another."""
    fails_over: bool = False
    """Agents leave a worker that has gone, and stay away until it is ready, as rollbook's own clients do. It
    is off because the checks excuse much to a client that left, and its wait goes uncounted. Turn it on to
    time a run that loses hosts. See journal/hundred-thousand.md."""
    busy: float = 0.002
    """The share of rollouts that never think, and whose generations are 20 times quicker."""
    stream: float = 0.3
    translated: float = 0.0
    """The share of rollouts that speak Responses or Messages."""
    keep_alive: float = 0.7
    resample: float = 0.02
    fork: float = 0.02
    leave: float = 0.02
    """The share of requests whose client gives up by itself, pause or no pause."""
    ways: tuple[Way, ...] = ("close", "reset", "timeout", "retry", "cancel", "deaf")
    overtaken: float = 0
    """The share of those that plan to `retry` whose request's last byte leaves only after they have."""
    deaf_s: float = 1
    """The longest that a client that never reads stays, once its reply is due."""
    narrow: bool = False
    """Such a client's kernel takes only a few KB."""
    pinned: bool = False
    """Calls name their timeline in the URL."""
    token_sample: float = 0.01
    greedy: bool = False
    """Requests have a temperature of 0. Otherwise their seeds keep their tokens from being saved."""
    top_k: int = 0
    """Above 0, requests have it, so each reply has a sampling mask."""
    steered: bool = True
    """Requests tell the stub how long to take and what to say, in a field that other gateways may refuse."""
    outlined: float = 0
    """The share of rollouts whose requests carry an outline, which the stub reads in place of their messages.
    That saves most of its CPU. It is off because the stub would miss a worker's damage to those messages, so
    turn it on only to time a run. See journal/cheap-load.md."""
    route: str = "/r/{rollout}"
    """What comes before `/v1`. Other gateways have their own."""
    varied: float = 0
    """The share of rollouts whose equal requests get different replies. Half of them ack no side call."""
    parallel: float = 0
    """The share of their turns that ask for 2 to 8 replies at once, with no key, and go on from one."""
    resets: float = 0
    """The share of replies whose client reads them whole, and at once resets the connection."""
    frozen: float = 0
    """The share of agents that are frozen before each prepare, and read nothing until the pause is over."""
    reruns: float = 0
    """The share of agents that a restore brings back from disk. They run their last tool again, and its
    output differs."""
    failed_snapshots: float = 0
    notice_s: float = 0
    """The longest that the trainer takes to notice a dead agent and end its rollout. 0 is never."""
    judged: float = 0
    """The share of turns that go to a second model, which is not trained."""
    started: float = 0
    """The share of rollouts with a budget of calls. A third of them are for validation."""

    @property
    def cycle_s(self) -> float:
        return 1.5 * self.latency_s + self.think_s


def awkward(profile: Profile) -> Profile:
    """The same traffic, with every kind of agent whose process does not have what its kernel took."""
    return replace(
        profile,
        ways=(*profile.ways, "silent", "halt"),
        varied=0.75,
        parallel=0.03,
        resets=0.05,
        frozen=0.15,
        reruns=0.3,
        failed_snapshots=0.02,
        notice_s=3 * profile.cycle_s,
    )
