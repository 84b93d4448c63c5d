"""Taking over a shard: win a term, fence a quorum, adopt the best log, lead.

Fencing makes a takeover safe at any time, so suspicion can be quick. Asking the other copies first only
keeps a host that is cut off from deposing a leader that works.

A leader that is cut off, quarantined or starved, or whose disk is slow or full, says so in its heartbeats,
and its followers then take it for silent. It goes on leading until one has taken over, as they may have just
restarted and need it to catch up.
"""

import asyncio
import logging
from collections.abc import Collection

from msgspec.structs import replace

from rollbook.core.cluster import hosts, quarantine, space
from rollbook.core.cluster.placement import Placement, Reached, keeper_name
from rollbook.core.shard.storage.takeover import UNNOTED, Stalled, Standing, choose_log
from rollbook.protocol import timing
from rollbook.protocol.keepers.janitor import Janitor
from rollbook.protocol.keepers.leader import Leader
from rollbook.protocol.keepers.membership import tend_copies
from rollbook.protocol.keepers.metronome import Metronome
from rollbook.protocol.keepers.progress import require_recalled
from rollbook.protocol.keepers.pulses import Pulses
from rollbook.protocol.keepers.reading import CHUNK_BYTES
from rollbook.protocol.keepers.replica import Replica
from rollbook.protocol.keepers.rule_failures import LEADING
from rollbook.protocol.messages import Fetch, Fetched, Survey
from rollbook.protocol.ports import FULL_PACKET_BYTES, ControlUnavailable
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import Signal, ask, now, until_tick

logger = logging.getLogger(__name__)


def is_burdened(process: Process, replica: Replica) -> bool:
    """Whether this host's disk, CPU or quarantine is a reason for another to lead."""
    if leader := replica.leading:
        return leader.burdened
    if replica.shard in process.starved_for:
        return True
    run, placement = process.view.run, process.view.placements[replica.shard]
    aside = hosts.surplus_voter(run, placement) or space.standing_aside(run, placement)
    return aside == process.host or quarantine.yields(run, placement, process.host)


class Candidate:
    def __init__(
        self,
        process: Process,
        replica: Replica,
        pulses: Pulses,
        metronome: Metronome,
        rebuild_after_s: float,
        workers: int,
    ) -> None:
        self._pulses, self._metronome, self._workers = pulses, metronome, workers
        self._process = process
        self._replica = replica
        self._rebuild_after_s = rebuild_after_s
        self._reached = -1, UNNOTED
        """The placement's serial, and what was read under it. A stall then needs no more reads."""
        self._answering: set[str] = set()
        """The voters that it heard from as it decided to stand."""

    @property
    def _home(self) -> str:
        return self._process.view.placements[self._replica.shard].favourite

    async def run(self) -> None:
        replica, process = self._replica, self._process
        while True:
            calm_s = timing.LEADER_SILENCE if replica.leading else replica.patience
            if calm_s > timing.HEARTBEAT and not self._due_home():  # On a tick, with the keeper's other work.
                await asyncio.sleep(
                    max(until_tick(timing.HEARTBEAT), calm_s - (now() + calm_s) % timing.HEARTBEAT)
                )
            else:
                await asyncio.sleep(
                    max(calm_s, timing.HEARTBEAT / 2) + timing.HEARTBEAT * process.random.random() / 2
                )
            replica.note_readiness()
            placement = process.view.placements[replica.shard]
            if replica.leading or process.host not in placement.voters:
                continue
            if replica.log.backlogged or replica.log.behind:
                continue
            if replica.log.mishaps.recent(LEADING):
                replica.stalled = "a bug has stopped it, and this host's log says why"
                continue
            if process.reach.problem:
                replica.following_since = None
            if replica.patience > 0 and not self._due_home():
                continue
            try:
                if await self._should_stand(placement):
                    await self._take_over(placement)
            except (Stalled, ControlUnavailable) as error:
                if replica.stalled != str(error):
                    logger.warning("Shard %d cannot be taken over: %s", replica.shard, error)
                replica.stalled, replica.following_since = str(error), None
            finally:
                replica.taking_over = False
            if replica.stalled:
                await replica.bridge()

    def _due_home(self) -> bool:
        """Or it was asked to take over. Not in a pause, whose every step would wait for the takeover."""
        process, replica = self._process, self._replica
        if (since := None if process.view.run.pause else replica.following_since) is None:
            return False
        at_home = self._home == process.host and replica.shard not in process.handed_over
        due = replica.is_invited or (at_home and now() - since > timing.RETURN_HOME)
        return due and not is_burdened(process, replica)

    async def _should_stand(self, placement: Placement) -> bool:
        standings = await self._survey(placement, term=0)
        self._answering = set(standings)
        if any(standing.term > placement.term for standing in standings.values()):
            await self._process.view.refresh()
            return False
        # What the leader sent may have been waiting here unread, while this process was late.
        led = self._replica.patience > 0 or any(each.led for each in standings.values())
        if led and not self._due_home():
            return False
        best = standings[choose_log(placement, standings, self._known(placement))]
        if self._process.reach.problem:
            return False
        near = [
            host for host, each in standings.items() if each.willing and best.end - each.end <= CHUNK_BYTES
        ]
        near = [host for host in near if not standings[host].reluctant] or near
        favoured = self._process.host in near and (self._home == self._process.host or self._home not in near)
        # A leader that invites is jammed, so it is always well ahead of its followers.
        if not (favoured or self._replica.is_invited) and self._replica.silence <= timing.YIELD_TO_BETTER:
            return False
        if placement.floor:
            self._reached = placement.serial, await self._process.view.reached(self._replica.shard)
        if not led:  # Otherwise the copies have gone on since they answered.
            choose_log(placement, standings, self._known(placement))
            if placement.floor and sum(not each.current for each in standings.values()) > 1:
                await require_recalled(
                    self._process, self._replica.shard, best, self._known(placement), self._workers
                )
        return True

    def _known(self, placement: Placement) -> Reached:
        serial, reached = self._reached
        return reached if serial == placement.serial else UNNOTED

    async def _take_over(self, old: Placement) -> None:
        replica, process = self._replica, self._process
        reached = self._known(old)
        awaited = self._answering | ({old.leader} if replica.is_invited and old.leader else set())
        declined = None if old.declined == process.host else old.declined
        new = replace(old, term=old.term + 1, leader=process.host, declined=declined)
        won = await process.view.place(replica.shard, old, new)
        if not won or replica.term != won.term:
            return
        replica.taking_over = True
        standings = await self._survey(won, won.term, reached, awaited)
        source = choose_log(won, standings, reached)
        if not await replica.agree(won.term, standings[source].terms, standings[source].first):
            return
        while replica.log.end < standings[source].end and source != process.host:
            start = replica.log.end
            fetch = Fetch(replica.shard, won.term, standings[source].boot, start)
            reply = await ask(process.network, keeper_name(source), fetch, timing.LEDGER_PATIENCE)
            if replica.term != won.term or not isinstance(reply, Fetched):
                return
            if not replica.copy(reply.first or start, reply.data, first=reply.first is not None):
                replica.log.mishaps.note(LEADING)
                return
            if replica.log.backlogged:
                await replica.log.drain()
        if replica.log.floor > replica.log.end and source == process.host:  # `rollbook recover` chose it.
            await replica.log.set_aside(f"term-{won.term}")
        if not replica.log.whole:  # Only `rollbook recover` can choose it. A restart would empty it too.
            await replica.agree(won.term, [], 0)
        # A copy that has started again since it was surveyed has less than it said.
        if replica.term == won.term and replica.boot == standings[process.host].boot:
            logger.info("Leading shard %d in term %d.", replica.shard, won.term)
            replica.caught_up()
            replica.leader = Leader(
                process,
                replica.shard,
                won.term,
                replica.log,
                self._pulses,
                self._metronome,
                lambda: process.crew.spawn(replica.refold()),
            )
            process.crew.spawn(tend_copies(process, replica.leader, replica.log, self._rebuild_after_s))
            replica.leader.noted = reached
            Janitor(process, replica.leader, replica.log).start()

    async def _survey(
        self, placement: Placement, term: int, reached: Reached = UNNOTED, awaited: Collection[str] = ()
    ) -> dict[str, Standing]:
        """The voters' standings. When fencing, it returns as soon as they are enough to choose from.

        Those that are known to run are `awaited` for longer. An old leader is slow, and has the longest copy.
        """
        process = self._process
        own = await self._replica.standing()
        own.reluctant = self._replica.shard in process.handed_over
        standings = {process.host: replace(own, willing=not is_burdened(process, self._replica))}
        pending = [host for host in placement.voters if host != process.host]
        progress = Signal()

        async def query(host: str) -> None:
            # A copy that this host's large packets do not reach would be no use to it as a follower.
            survey = Survey(self._replica.shard, term, bytes(FULL_PACKET_BYTES))
            reply = await ask(
                process.network, keeper_name(host), survey, timing.PEER if term else timing.SURVEY
            )
            if isinstance(reply, Standing) and term in (0, reply.term):
                standings[host] = reply
            pending.remove(host)
            progress.fire()

        for host in pending:
            process.crew.spawn(query(host))
        # A copy that is longer than the chosen one has to fold its book afresh, so hear them all if we can.
        if not await progress.until(lambda: not pending, timing.HEARTBEAT / 2):
            await progress.until(lambda: not any(host in awaited for host in pending), timing.SURVEY)
            await progress.until(lambda: not pending or (term and _suffice(placement, standings, reached)))
        return dict(standings)


def _suffice(placement: Placement, standings: dict[str, Standing], reached: Reached) -> bool:
    try:
        choose_log(placement, standings, reached)
    except Stalled:
        return False
    return True
