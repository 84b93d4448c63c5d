"""Agents: each is a process that follows one branch of a rollout, and retries or gives up as real ones do."""

import asyncio
from collections.abc import Callable
from functools import partial

from rollbook.core.prefix import ForkedFrom
from rollbook.core.request import Sender
from rollbook.sim import forks, starts
from rollbook.sim.cluster import Cluster
from rollbook.sim.connection import Connection
from rollbook.sim.history import NEVER, Birth, Exchange, Family, Image, Prompt
from rollbook.sim.models import settings_of
from rollbook.sim.prompts import Prompter
from rollbook.sim.sandbox import Agent, Sandbox
from rollbook.sim.world import World, digest

_STEPS = ("sent", "admitted", "ready", "ready", "released", "released", "written")
_FINAL_ERRORS = ("rollout_ended", "discarded_history", "timeline_ended", "agent_replaced")


class Fleet(Prompter):
    def __init__(self, world: World, cluster: Cluster) -> None:
        super().__init__(world)
        self._cluster = cluster
        self.timeline = 1
        self.sandboxes: dict[str, Sandbox] = {}
        """The one that will earn each rollout's reward."""
        self.agents: list[Agent] = []
        """Their threads, unless a restore is under way."""
        self.gone: list[Sandbox] = []
        """Those of which a thread has ended or was lost, until the trainer says so."""
        self.rewinding: list[str] = []
        """The rollouts whose life the trainer does not know, and so cannot snapshot."""
        self._running: list[Agent] = []
        """With those that the trainer takes to be gone."""
        self._restoring = False
        self._set_aside: list[Agent] = []
        """Those that go on as the trainer's if the restore under way comes to nothing."""
        self._connections: list[Connection] = []
        self._ever_made: list[Connection] = []
        """With those that their agents have closed."""

    @property
    def is_quiet(self) -> bool:
        """No request is on its way, or at a worker."""
        return not any(each.may_yet_be_served for each in self._ever_made)

    def fill(self) -> None:
        while not self._restoring and len(self.agents) < self._world.shape.agents:
            self._start_task()

    def _start_task(self) -> None:
        task = self.first_prompt()
        self._boot(self._with_new_key(Image(task, (task,), alone=True), 1), 1)

    def _start_late(self) -> None:
        """A sandbox that was ordered before the restore comes up during it."""
        if self._restoring:
            self._world.counts["call.started_in_a_restore"] += 1
            self._start_task()

    def reuse(self, rollout: str) -> None:
        """Start a new task under an id that has been used before, in its sandbox if it has one."""
        self._world.counts["call.reused_id"] += 1
        task = self.first_prompt(rollout)
        if not (sandbox := self.sandboxes.get(rollout)):
            self._boot(self._with_new_key(self._afresh(task, task), 1), 1)
        elif not self._is_ending_with_latest(sandbox):
            self._launch(sandbox, task)

    def _is_ending_with_latest(self, sandbox: Sandbox) -> bool:
        """That says that its agent has exited, which a new agent would make false until it is answered."""
        about = sandbox.rollout, sandbox.timeline, sandbox.life
        words = (word for word in self._world.history.words if word.answered_at == NEVER and not word.refusal)
        return any(word.latest and (word.rollout, word.timeline, word.life) == about for word in words)

    def _afresh(self, task: Prompt, prompt: Prompt) -> Image:
        """With no agent if the trainer has acked a reply, since one that lacks it would make that false."""
        words = self._world.history.words
        acked = any(word.kind == "ack" and word.rollout == task.rollout for word in words)
        return Image(task, () if acked else (prompt,), clean=not acked)

    def resume(self, image: Image, life: int = 1, *, keeps_key: bool = True) -> None:
        """A copy of its memory keeps its key and URL. One of its disk may lag, and run its tool again."""
        world, lagging = self._world, self._lagging_disks(image)
        if keeps_key and (life > 1 or not image.pinned) and world.tends("memory_images", 0.6):
            self._boot(image, life, true_copy=True)
            return
        disk = world.random.choice(lagging) if lagging and world.tends("old_snapshots", 0.25) else image
        prompts = tuple(self.rerun(each) if world.tends("reruns", 0.7) else each for each in disk.prompts)
        copy = disk._replace(prompts=prompts, alone=disk is image and image.alone)
        self._boot(self._with_new_key(copy, life), life, true_copy=disk is image)

    def _lagging_disks(self, image: Image) -> list[Image]:
        """None lacks a reply that the trainer has vouched for, since its word would then be false."""
        words = (word for word in self._world.history.words if word.rollout == image.task.rollout)
        acked = {call for word in words for call in (*word.acks, word.latest)}.intersection(image.used)
        return [disk for disk in image.disks if acked.issubset(disk.used)]

    def replace(self, old: Sandbox, image: Image | None, *, from_scratch: bool, keeps_key: bool) -> None:
        """Start the next life's sandbox. Whatever is left of the old one runs on by itself."""
        self.agents = [agent for agent in self.agents if agent.sandbox is not old]
        if image:
            self.resume(image, old.life + 1, keeps_key=keeps_key)
        else:
            first = self.again(old.task)
            fresh = Image(old.task, (first,), alone=True) if from_scratch else self._afresh(old.task, first)
            self._boot(self._with_new_key(fresh, old.life + 1), old.life + 1)

    def _with_new_key(self, image: Image, life: int) -> Image:
        world = self._world
        sender: Sender | None = Sender(self.timeline, life, self.name("key"))
        if world.tends("token", 0.3):
            sender = None
        elif life == 1 and world.tends("plain_keys", 0.3):
            sender = Sender()
        return image._replace(sender=sender, pinned=world.tends("pinned", 0.5))

    def _boot(self, image: Image, life: int, *, true_copy: bool = False) -> None:
        sandbox = self.sandboxes[image.task.rollout] = Sandbox(image, self.timeline, life)
        sandbox.alone &= all(agent.sandbox.rollout != sandbox.rollout for agent in self._running)
        birth = self._world.history.births[self.timeline, life, sandbox.rollout] = Birth(
            image.used, true_copy
        )
        self._world.note(
            "client", "%s boots in life %d with %s: %s", sandbox.rollout, life, image.sender, birth
        )
        for prompt in image.prompts:
            self._launch(sandbox, prompt)
        if not sandbox.threads:
            self.gone.append(sandbox)

    def _launch(self, sandbox: Sandbox, prompt: Prompt) -> None:
        agent = Agent(self._world, self._cluster, sandbox, prompt)
        for agents in sandbox.threads, self._set_aside if self._restoring else self.agents, self._running:
            agents.append(agent)
        self._world.spawn(self._live(agent), agent.loop)

    def snapshot(self) -> list[Image]:
        """Of each sandbox that runs, or whose rollout the trainer has yet to end."""
        words = (word for word in self._world.history.words if word.timeline == self.timeline)
        ended = {word.rollout for word in words if word.ends and word.answered_at < NEVER}
        kept = (each for each in self.sandboxes.values() if each.threads or each.rollout not in ended)
        return [each.image() for each in kept]

    def drop_connections(self, rollouts: list[str] | None = None) -> None:
        """As some platforms do when they take a snapshot. A reply that a kernel has is in the snapshot."""
        for connection in self._connections:
            exchange = connection.exchange
            is_open = not connection.over.done() and exchange.taken_at == NEVER
            if (
                is_open
                and (rollouts is None or exchange.prompt.rollout in rollouts)
                and self._world.tends("drops", 0.8)
            ):
                connection.drop(self._world.random.choice(("close", "reset", "hidden")))

    def freeze(self, rollouts: list[str] | None = None) -> Callable[[], object]:
        """Stop every process, or these rollouts', with the sockets open. Returns how to let them go on."""
        loops = [each.loop for each in self.agents if rollouts is None or each.prompt.rollout in rollouts]
        for loop in loops:
            loop.freeze()

        def thaw() -> None:
            for loop in loops:
                loop.thaw()

        return thaw

    def destroy(self, sandbox: Sandbox) -> None:
        for agent in list(sandbox.threads):
            self._kill(agent, self._world.random.choice(("close", "reset", "silent")))

    def stop(self) -> None:
        """Stop every agent, and close every socket."""
        for agent in list(self._running):
            self._kill(agent, "close")
        for connection in self._connections:
            if not connection.exchange.read:
                connection.leave("close")
        self._connections = []

    def stop_for_restore(self) -> Callable[[int], None]:
        """Returns what to call with the timeline once the restore is answered, be it the same as before.

        Agents that name their timeline may be left to find out. Others may be cut off for a while.
        """
        world, spares_pinned = self._world, self._world.chance(0.5)
        self._set_aside, self.agents, self._restoring, cut_off = self.agents, [], True, []
        for agent in list(self._running):
            if agent.sandbox.pinned and spares_pinned:
                continue
            if world.tends("survivors", 0.4):
                agent.loop.freeze()
                cut_off.append(agent)
            else:
                self._kill(agent, "close")
        for connection in self._connections:
            if not (spares_pinned and connection.exchange.pinned) and not connection.exchange.read:
                connection.leave("close")
        self._connections = [each for each in self._connections if spares_pinned and each.exchange.pinned]
        while world.tends("survivors", 0.4):
            world.scheduler.after(world.about(0.03), self._start_late)

        def go_on(timeline: int) -> None:
            self._restoring = False
            if timeline == self.timeline:
                alive = (agent for agent in self._set_aside if agent.loop.alive)
                self.agents = [agent for agent in alive if agent.sandbox in self.sandboxes.values()]
            else:
                self.timeline, self.sandboxes = timeline, {}
            for agent in cut_off:
                agent.loop.thaw()

        return go_on

    def send(
        self,
        prompt: Prompt,
        timeline: int,
        worker: str,
        *,
        marked: bool,
        pinned: bool,
        count: int | None = None,
        agent: Agent | None = None,
    ) -> Connection:
        world, exchanges = self._world, self._world.history.exchanges
        exchange = Exchange(len(exchanges), prompt, timeline, marked, worker, world.now, count, pinned=pinned)
        exchanges.append(exchange)
        exchange.races = self._restoring and not pinned
        if agent:
            exchange.credential, exchange.receipts = agent.sandbox.sender, agent.outbox.take()
            exchange.home = agent.sandbox.timeline, agent.sandbox.life
            exchange.by_receipt = "by_receipt" in world.habits
            exchange.tunnelled = exchange.by_receipt and world.tends("tunnels", 0.7)
            exchange.races |= exchange.tunnelled and not pinned  # It outlasts the agent that a restore stops.
        text = "%s is sent to %s by the agent of %s, counting %s: %s"
        world.note("client", text, exchange, worker, exchange.home, exchange.retry, prompt)
        connection = Connection(world, self._cluster, exchange, agent.loop if agent else world.loop)
        self._connections.append(connection)
        self._ever_made.append(connection)
        return connection

    async def _live(self, agent: Agent) -> None:
        world, sandbox = self._world, agent.sandbox
        await starts.start(world, self._cluster, agent, sandbox.timeline)
        may_run = await forks.fork(world, self._cluster, agent, sandbox.timeline)
        while may_run:
            await asyncio.sleep(world.about(world.shape.think_s))
            if world.tends("side_calls", 0.08):  # As for a title, which it never sends back.
                if not (side := await self._ask(agent, self.first_prompt(sandbox.rollout), None)):
                    break
                sandbox.use(side, world.now)
            exchange = await (self._best_of(agent) if world.tends("parallel", 0.15) else self._call(agent))
            if not exchange:
                break
            if not exchange.read:
                began = exchange.written_at < NEVER
                agent.prompt = self.after_a_part(exchange) if began else self.rerun(agent.prompt)
                continue
            if world.tends("discards", 0.1):
                agent.prompt = (self.again if world.chance(0.5) else self.rerun)(agent.prompt)
                continue
            sandbox.use(exchange, world.now)
            if world.chance(0.07):  # An episode's last reply is never quoted.
                self._retire(agent, None)
                return
            agent.prompt = self.next_prompt(exchange)
            if exchange.silent_at < NEVER:  # Whatever lost its acknowledgement delays its next call too.
                await asyncio.sleep(world.about(4))
            has_room = agent in self.agents and len(self.agents) < 2 * world.shape.agents
            if has_room and world.tends("forks", 0.06):
                self._launch(sandbox, (self.again if world.chance(0.6) else self.rerun)(agent.prompt))
            if has_room and world.tends("tree_search", 0.15):
                self._branch_out(sandbox.rollout, world.random.choice(sandbox.used[-3:]))
        sandbox.clean = False
        self._retire(agent, None)

    def _branch_out(self, parent: str, at: str) -> None:
        """The oracle tells settings by a rollout's id, and equal replies only within one rollout."""
        world = self._world
        if settings_of(parent) or digest(b"") in world.history.calls[at].history_digest.whole:
            return
        stem = "rmf" if parent.startswith("rm") else "rf"
        family = Family(ForkedFrom(parent, at), [self.name(stem) for _ in range(world.random.randint(1, 3))])
        for child in family.children:
            world.history.families[child] = family
            task = self.first_prompt(child)._replace(prefix=at)
            self._boot(self._with_new_key(Image(task, (task,), alone=True), 1), 1)

    def _retire(self, agent: Agent, how: str | None) -> None:
        known = agent in self.agents
        self._kill(agent, how)
        self.gone.append(agent.sandbox)  # The harness of an old one may still report it.
        if known:
            self.fill()

    def _kill(self, agent: Agent, how: str | None) -> None:
        """The process goes, with whatever it had not read. With no `how`, it has come to its own end."""
        if agent not in self._running:
            return
        for connection in self._connections:
            if how and connection.process is agent.loop and not connection.over.done():
                connection.leave(how)
        agent.loop.kill()
        agent.sandbox.clean &= not how
        for agents in agent.sandbox.threads, self.agents, self._running:
            if agent in agents:
                agents.remove(agent)

    async def _best_of(self, agent: Agent) -> Exchange | None:
        """Equal requests at once, through an SDK. After a blip, each has already had a try refused."""
        world, prompt = self._world, agent.prompt
        tries = int(world.chance(0.3))
        keys = [prompt.key and self.name("k").encode() for _ in range(world.random.randint(2, 3))]
        tasks = [world.spawn(self._ask(agent, prompt._replace(key=key), tries), agent.loop) for key in keys]
        replies: list[Exchange | None] = [await task for task in tasks]
        return world.random.choice(replies)

    async def _call(self, agent: Agent) -> Exchange | None:
        return await self._ask(agent, agent.prompt, None, may_give_up=True)

    async def _ask(
        self, agent: Agent, prompt: Prompt, count: int | None, *, may_give_up: bool = False
    ) -> Exchange | None:
        """Ask until there is a reply, or there never will be. The try that it gives up on is unread."""
        world, sandbox = self._world, agent.sandbox
        while True:
            connection = self.send(
                prompt,
                sandbox.timeline if sandbox.pinned else self.timeline,
                self._cluster.pick_worker(),
                marked=bool(count),
                pinned=sandbox.pinned,
                count=count,
                agent=agent,
            )
            exchange = connection.exchange
            self._plan_trouble(agent, connection)
            patience_s = 40 if world.chance(0.5) else world.random.uniform(2, 8)
            timer = agent.loop.call_later(patience_s, connection.leave, "close")
            await connection.over
            timer.cancel()
            agent.outbox.note(exchange)
            if (exchange.final and exchange.error in _FINAL_ERRORS) or exchange.error == "budget_spent":
                return None
            if exchange.read or (may_give_up and world.tends("gives_up", 0.3)):
                return exchange
            if exchange.error == "life_ended" and world.chance(0.5):  # Or a loop around its SDK goes on.
                return None
            count = None if world.tends("unmarked", 0.4) else (count or 0) + 1
            await asyncio.sleep(world.about(0.3 if exchange.error else 0.05))

    def _plan_trouble(self, agent: Agent, connection: Connection) -> None:
        world = self._world
        connection.stalls_s = world.random.uniform(0.5, 10) if world.tends("stalls", 0.03) else 0
        if world.tends("held_up", 0.05):  # Its retry may come first.
            connection.hold_up(world.about(world.shape.generate_s / 2 + 0.05))
            connection.leave("hidden")
            return
        troubles: list[tuple[str, float, Callable[[], object]]] = [
            (how, probability, partial(connection.leave, how))
            for how, probability in (("close", 0.1), ("reset", 0.08), ("hidden", 0.1), ("silent", 0.04))
        ]
        troubles.append(("stopped", 0.05, partial(self._suspend, agent)))
        troubles.append(("vanishes", 0.03, partial(self._retire, agent, "silent")))
        for habit, probability, trouble in troubles:
            if world.tends(habit, probability):
                step, delay_s = (
                    world.random.choice(_STEPS),
                    world.about(world.random.choice((0.001, 0.01, 0.2))),
                )
                strike = partial(world.scheduler.after, delay_s, trouble)
                if step == "sent":
                    strike()
                else:
                    connection.at_step[step] = strike
                return
        connection.at_step["ready"] = partial(self._tire_of_pause, connection)

    def _suspend(self, agent: Agent) -> None:
        """Its process is stopped, and later goes on or is killed."""
        world = self._world
        agent.loop.freeze()
        end = agent.loop.thaw if world.chance(0.3) else partial(self._retire, agent, "reset")
        world.scheduler.after(world.about(2 * world.shape.generate_s + 0.1), end)

    def _tire_of_pause(self, connection: Connection) -> None:
        """Leaving while held is the case that matters most, so it gets more than its share."""
        how = self._world.random.choice(("close", "reset", "hidden", "silent"))
        if self._cluster.store.run.attempt and self._world.tends(how, 0.4):
            self._world.scheduler.after(
                self._world.about(self._world.shape.generate_s / 2), connection.leave, how
            )
