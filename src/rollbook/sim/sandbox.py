"""A sandbox: the threads that share one key and earn one reward, and the replies that they have used."""

from rollbook.core.request import Sender
from rollbook.sim.cluster import Cluster
from rollbook.sim.history import Exchange, Image, Prompt
from rollbook.sim.loop import Loop
from rollbook.sim.receipts import Outbox
from rollbook.sim.world import World

_LAG_TURNS = 3


class Sandbox:
    def __init__(self, image: Image, timeline: int, life: int) -> None:
        self.rollout = image.task.rollout
        self.timeline, self.life = timeline, life
        """What the trainer started it for. It may outlive both."""
        self.sender: Sender | None = image.sender
        self.pinned = image.pinned
        self.alone = image.alone
        self.used = image.used
        self.clean = image.clean
        self.threads: list[Agent] = []
        self.task = image.task
        self._disks = image.disks

    @property
    def last_call(self) -> str | None:
        return self.used[-1] if self.used else None

    @property
    def has_exited(self) -> bool:
        """Every thread ran to its own end."""
        return self.clean and not self.threads

    def use(self, exchange: Exchange, now: float) -> None:
        self._disks = (*self._disks, self.image()._replace(disks=()))[-_LAG_TURNS:]
        self.used += (exchange.call,)
        exchange.used_at = now

    def image(self) -> Image:
        prompts = tuple(thread.prompt for thread in self.threads)
        rest = self.sender, self.pinned, self.alone, self.clean, self._disks
        return Image(self.task, prompts, self.used, *rest)


class Agent:
    """One thread, which is a process of its own."""

    def __init__(self, world: World, cluster: Cluster, sandbox: Sandbox, prompt: Prompt) -> None:
        self.sandbox = sandbox
        self.prompt = prompt
        self.loop = Loop(world.scheduler)
        """While this is frozen, its kernel still takes replies."""
        self.outbox = Outbox(world, cluster, prompt.rollout, self.loop)
