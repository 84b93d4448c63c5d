"""Which worker a rollout's request goes to, and noticing that one has gone silent."""

import asyncio
import errno
import math
import time
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import lru_cache, partial
from hashlib import blake2b

import aiohttp
import msgspec
from yarl import URL

from rollbook.agent.network import FAILURES, WRONG_KEY, Answer, Body, Network, Worker
from rollbook.common.probing import PROBE_EVERY_S, PROBE_S
from rollbook.relay.caller import Caller, origin_of
from rollbook.relay.retrying import ASKED_TO_TAKE_OVER, BEHIND, MOVED_S
from rollbook.relay.sight import ANSWER_S, AWAITED, LISTED_S, OPEN, PROBES_PER_QUESTION, Sight, entry_for

NEXT_PROBE_S = 0.2
LISTING_S = 30.0


class Silent(ConnectionError):
    def __init__(self) -> None:
        super().__init__("it has gone silent")


class _Listing(msgspec.Struct):
    workers: list[str]
    absent: list[str] = []


@dataclass(frozen=True)
class Route:
    """One rollout's way to the cluster."""

    network: Network
    origin: URL
    base: str
    """The path of the rollout's URL, without `/v1`."""
    key: tuple[tuple[str, str], ...]
    """The headers that hold it."""
    spares: tuple[URL, ...]
    ca: str | None

    async def choose(self) -> Worker | None:
        """The URL's own worker unless that has failed, and otherwise the best that shows itself alive."""
        own = self._ranked(await self.network.workers_at(self.origin, self.ca))
        moment = time.monotonic()
        if (moved := self.network.moved.get((self.origin, self.base))) and moved.trouble(moment) == -math.inf:
            return moved
        if own and own[0].failed <= own[0].heard and own[0].trouble(moment) == -math.inf:
            return own[0]
        if not (everyone := sorted(await self._everyone(), key=lambda each: each.trouble(moment))):
            return None
        best = everyone[0]
        if len(everyone) == 1 or best.heard > max(moment - PROBE_EVERY_S, best.failed):
            return best
        return await self._first_alive(everyone) or best

    async def other_than(self, worker: Worker) -> Worker:
        """One that shows itself alive, or else the same."""
        self.network.look_again(self.origin)
        others, moment = [each for each in await self._everyone() if each is not worker], time.monotonic()
        return await self._first_alive(sorted(others, key=lambda each: each.trouble(moment))) or worker

    def ease_off(self, worker: Worker) -> None:
        """This rollout's later calls go to another that is not behind, if one is soon found."""
        moved, url = self.network.moved, (self.origin, self.base)

        async def look() -> None:
            everyone, moment = await self._everyone(), time.monotonic()
            others = [each for each in everyone if each is not worker and each.trouble(moment) == -math.inf]
            for other in others[:ASKED_TO_TAKE_OVER]:
                with suppress(*FAILURES):
                    async with asyncio.timeout(PROBE_S):
                        answer = await self.ask(other, "POST", "receipts")
                    if answer.status < 300 and BEHIND not in answer.headers:
                        moved[url] = other
                        asyncio.get_running_loop().call_later(MOVED_S, moved.pop, url, None)
                        return

        self.network.keep(asyncio.create_task(look()))

    async def send(
        self,
        worker: Worker,
        method: str,
        target: str,
        headers: Mapping[str, str],
        body: bytes,
        awaited: tuple[str, Sight] | None,
    ) -> Answer:
        """Raises `Silent` if the worker stops answering probes. A generation or a pause may take any time.

        So it does if the cluster loses a call's try. `awaited` names that, and takes what is said of it.
        """
        self._learn_siblings(worker)
        watching: list[asyncio.Task[None]] = []
        call = Body(body, self.network.before_sending) if body else None

        async def watch(until: Callable[[], Awaitable[None]]) -> None:
            await until()
            if not limit.expired():
                limit.reschedule(0)

        def begin_watch() -> None:
            watching.append(asyncio.create_task(watch(partial(self._until_silent, worker, call))))
            if awaited and call and not worker.is_listed:
                watching.append(asyncio.create_task(watch(partial(self._until_lost, worker, call, *awaited))))

        timer = asyncio.get_running_loop().call_later(PROBE_EVERY_S, begin_watch)
        try:
            async with asyncio.timeout(None) as limit:
                return await self.network.exchange(worker, method, target, headers, call)
        except FAILURES:
            worker.failed = time.monotonic()
            self.network.look_again(self.origin)
            if limit.expired():
                raise Silent from None
            raise
        finally:
            timer.cancel()
            for each in watching:
                each.cancel()

    async def _until_lost(self, worker: Worker, call: Body, named: str, sight: Sight) -> None:
        asked = worker
        await asyncio.sleep((PROBES_PER_QUESTION - 1) * PROBE_EVERY_S)
        while True:
            if not worker.is_listed:
                try:
                    async with asyncio.timeout(ANSWER_S):
                        said = (await self.ask(asked, "POST", "receipts", {AWAITED: named})).headers.get(OPEN)
                except FAILURES:
                    said, asked = None, await self.other_than(asked)
                sight.hear(said, call.socket)
                if sight.is_lost:
                    return
            await asyncio.sleep(PROBES_PER_QUESTION * PROBE_EVERY_S)

    async def _until_silent(self, worker: Worker, call: Body | None) -> None:
        """Another must answer between its two failures. Or this process may be the one that was stopped."""
        cut_off_at = math.inf
        while True:
            await asyncio.sleep(worker.heard + PROBE_EVERY_S - time.monotonic())
            if worker.heard + PROBE_EVERY_S > time.monotonic() or await self._answers(worker):
                if call and call.has_stopped():
                    return
                self._learn_siblings(worker)
                continue
            if call:
                call.pulse.forget()
            others = [each for each in await self._everyone() if each is not worker]
            if not (witness := await self._first_alive(others)):
                cut_off_at = math.inf
                await asyncio.sleep(PROBE_EVERY_S)
                continue
            since = time.monotonic()
            if worker.probe:  # Another request's may have begun earlier, and then proves nothing.
                await asyncio.wait([worker.probe])
            if worker.heard < since and not await self._answers(worker) and worker.heard < since:
                if worker.shut < since or not call:
                    return
                # A draining worker refuses connections. So does a firewall, and one that froze as it drained.
                # Once is no proof of a cut, since our own network may have only just come back.
                if call.cut_off and worker.heard < cut_off_at < math.inf:
                    return
                cut_off_at = time.monotonic() if call.cut_off else math.inf
                if await self._is_absent(worker, witness):
                    return
                await asyncio.sleep(PROBE_EVERY_S)

    async def _is_absent(self, worker: Worker, witness: Worker) -> bool:
        """Whether the cluster has dropped it, so that it can deliver no call."""
        with suppress(*FAILURES, ValueError):
            async with asyncio.timeout(PROBE_S):
                for url in map(URL, (await self._listing(witness)).absent):
                    if url.port == worker.origin.port and any(
                        each.address == worker.address for each in await self.network.workers_at(url, self.ca)
                    ):
                        return True
        return False

    async def _everyone(self) -> list[Worker]:
        origins = dict.fromkeys([self.origin, *self.spares, *self.network.siblings.get(self.origin, ())])
        own, *others = await asyncio.gather(*(self.network.workers_at(each, self.ca) for each in origins))
        return self._ranked(own) + self._ranked([worker for each in others for worker in each])

    def _ranked(self, workers: list[Worker]) -> list[Worker]:
        """Differently for each rollout, so that a lost host's agents spread over all the others."""
        if len(workers) == 1:
            return workers
        return sorted(workers, key=lambda each: blake2b(f"{self.base} {each.url}".encode()).digest())

    async def _first_alive(self, workers: Sequence[Worker]) -> Worker | None:
        """Asks them in turn, and does not wait for a slow one before it asks the next."""
        unasked, asked = list(reversed(workers)), dict[asyncio.Task[bool], Worker]()
        while unasked or asked:
            if unasked:
                asked[self._probe(unasked[-1])] = unasked[-1]
                unasked.pop()
            done, _ = await asyncio.wait(asked, timeout=NEXT_PROBE_S, return_when=asyncio.FIRST_COMPLETED)
            for probe in done:
                if (worker := asked.pop(probe)) and probe.result():
                    return worker
        return None

    async def _answers(self, worker: Worker) -> bool:
        return await asyncio.shield(self._probe(worker))

    def _probe(self, worker: Worker) -> asyncio.Task[bool]:
        """All of a process's requests share it."""

        async def probe() -> bool:
            try:
                async with asyncio.timeout(PROBE_S):
                    if (await self.ask(worker, "POST", "receipts")).status != WRONG_KEY:
                        return True
            except FAILURES as error:
                if isinstance(error, OSError) and error.errno == errno.ECONNREFUSED:
                    worker.shut = time.monotonic()
            worker.failed = time.monotonic()
            self.network.look_again(self.origin)
            return False

        if not worker.probe or worker.probe.done():
            self.network.keep(task := asyncio.create_task(probe()))
            worker.probe = task
        return worker.probe

    def _learn_siblings(self, worker: Worker) -> None:
        """From the worker in use, beside a request, so that they are known before a long generation ends."""
        due = worker.list_due

        async def learn() -> None:
            with suppress(*FAILURES, ValueError):
                async with asyncio.timeout(LISTING_S):
                    urls = {origin_of(url): URL(url) for url in (await self._listing(worker)).workers}
                origin = origin_of(str(worker.origin))
                worker.is_listed |= origin in urls or (worker.address, origin[1]) in urls
                entry = await self._entry_for(worker.origin, [*urls])
                is_plain = worker.origin.scheme != "https"
                if entry and (entry == origin or is_plain or await self._is_certified(urls[entry])):
                    own = await self._entry_for(self.origin, [*urls])
                    self.network.siblings[self.origin] = [url for at, url in urls.items() if at != own]
                due[self.origin] = time.monotonic() + LISTED_S
            await self._everyone()  # Their names may be needed when no more can be looked up.

        if time.monotonic() > due.get(self.origin, -math.inf):
            due[self.origin] = time.monotonic() + PROBE_EVERY_S
            self.network.keep(asyncio.create_task(learn()))

    async def _entry_for(self, url: URL, listed: list[tuple[str, int]]) -> tuple[str, int] | None:
        addresses = [each.address for each in await self.network.workers_at(url, self.ca)]
        return entry_for(origin_of(str(url)), addresses, listed)

    async def _is_certified(self, url: URL) -> bool:
        """A certificate may have only names. The listed addresses are then of no use."""
        try:
            async with asyncio.timeout(PROBE_S):
                await self.ask(Worker(url, url.host or "", self.ca), "POST", "receipts")
        except aiohttp.ClientConnectorCertificateError:
            return False
        return True

    async def _listing(self, worker: Worker) -> _Listing:
        return msgspec.json.decode((await self.ask(worker, "GET", "workers")).body, type=_Listing)

    async def ask(
        self, worker: Worker, method: str, what: str, more: Mapping[str, str] | None = None
    ) -> Answer:
        """A small request, with no body."""
        headers = {**dict(self.key), **(more or {})}
        return await self.network.exchange(worker, method, f"{self.base}/v1/{what}", headers)


def route_of(caller: Caller, network: Network) -> Route:
    """For the caller that ROLLOUT_FILE names."""
    origin, key = origin_url(caller.url), (("authorization", f"Bearer {caller.key}"),)
    spares = tuple(each for each in origin_urls(caller.spares) if each.scheme == origin.scheme)
    return Route(network, origin, URL(caller.url).raw_path, key, spares, caller.ca or None)


def origin_urls(workers: str | Iterable[str]) -> tuple[URL, ...]:
    listed = workers.split(",") if isinstance(workers, str) else workers
    return tuple(origin_url(url.strip()) for url in listed if url.strip())


@lru_cache(4096)
def origin_url(text: str) -> URL:
    url = URL(text if "://" in text else f"http://{text}")
    if url.scheme not in ("http", "https") or not url.host:
        raise ValueError("A worker's URL looks like http://host:8400.")
    return url.origin()
