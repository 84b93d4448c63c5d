"""The control store across machines."""

import asyncio
import logging
import math
import random
import time
from base64 import b64decode
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from itertools import chain
from ssl import SSLContext

from rollbook.adapters.control_store import checksums
from rollbook.adapters.control_store.etcd_gateway import Gateway, Json, encode, key_range
from rollbook.config import public_url
from rollbook.protocol.ports import ControlDamaged, ControlUnavailable, Snapshot, Versioned
from rollbook.protocol.waiting import beside

logger = logging.getLogger(__name__)

FORMAT = b"1"
REQUEST_LIMIT_S = 3.0
WAIT_LIMIT_S = 5.0
WATCH_LIMIT_S = 60.0
FIRST_HEDGE_S = 0.15
RETRY_PAUSE_S = 0.05
LONGEST_PAUSE_S = 1.0
SLOW_WRITE_S = 0.75
LINGER_S = 30.0
"""A request that is no longer awaited goes on this long, since ending it would close its connection."""
FRESH_S = 0.1
"""A member that answered this recently is taken to work."""

_Changes = AsyncIterator[tuple[float, list[Json]]]


class Unopened(ControlUnavailable):
    """etcd works, and has never held anything of ours."""


class _Watch:
    """Its connection may die in silence, so it is replaced now and then, and whenever its member is slow."""

    def __init__(self, changes: _Changes, after: int, announce: Callable[[], None]) -> None:
        self.after = after
        self.revision: float = 0
        """Of the latest change that it has seen."""
        self.written: dict[str, Json] = {}
        """The latest change to each key."""
        self.task = asyncio.create_task(self._follow(changes, announce))
        self.task.add_done_callback(lambda _: announce())

    async def _follow(self, changes: _Changes, announce: Callable[[], None]) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(WATCH_LIMIT_S * random.uniform(0.7, 1)):
                async for revision, written in changes:
                    self.revision = revision
                    self.written |= {item["key"]: item for item in written}
                    announce()


class EtcdStore:
    """Keeps our keys under `{namespace}data/`, and the layout's version at `{namespace}format`.

    Unless `initialize` is set, the store is unavailable until someone else has written that version.
    """

    def __init__(
        self,
        urls: Sequence[str],
        namespace: str,
        *,
        initialize: bool,
        limit_s: float = REQUEST_LIMIT_S,
        tls: SSLContext | None = None,
    ) -> None:
        self._urls = [url.rstrip("/") for url in urls]
        """The member that answered last comes first."""
        random.shuffle(self._urls)
        self._answered_at = -math.inf
        self._term: str | None = None
        """Raft's, as of that answer."""
        self._failing_since = math.inf
        self._data = namespace + "data/"
        self._format_key = encode(namespace + "format")
        self._format_checked = False
        self._initialize = initialize
        self._limit_s = limit_s
        self._gateway = Gateway(tls)
        self._watches: dict[tuple[str, str], _Watch] = {}
        self._news = asyncio.Event()
        self._attempts: set[asyncio.Future[Json]] = set()
        self._latencies = deque([0.0], maxlen=3)
        self._swaps = 0
        self._unsound: set[str] = set()
        """The members that have shown damage or lost a write. None of them is preferred for leading."""

    @property
    def urls(self) -> list[str]:
        return list(self._urls)

    @property
    def failing(self) -> bool:
        """Whether a member has failed or been slow since any last answered."""
        return self._failing_since < math.inf

    def use(self, urls: Sequence[str]) -> None:
        """These are the members now."""
        self._urls = [url for url in self._urls if url in urls] + [u for u in urls if u not in self._urls]

    async def aclose(self) -> None:
        for watch in self._watches.values():
            watch.task.cancel()
        for attempt in self._attempts:
            attempt.cancel()
        await self._gateway.aclose()

    async def prefer_leader(self) -> None:
        """A follower passes each request on to the leader, which costs a round trip. This also connects."""
        for url in [url for url in self._urls if url not in self._unsound]:
            with suppress(ControlUnavailable, TimeoutError):
                async with asyncio.timeout(self._limit_s):
                    await self._check_format()
                    if not await self._gateway.leads(url):
                        continue
                if url != self._urls[0] and not self._swaps:  # `_cut_short` would give those up.
                    self._urls.sort(key=url.__ne__)
                    self._answered_at = -math.inf
                return

    async def read(self, *prefixes: str) -> Snapshot:
        return await self._read([key_range(self._data + prefix) for prefix in prefixes])

    async def page(self, prefix: str, after: str, most: int) -> Snapshot:
        start = encode(self._data + max(prefix, after + "\0"))
        return await self._read([key_range(self._data + prefix) | {"key": start, "limit": most}])

    async def _read(self, ranges: list[Json]) -> Snapshot:
        await self._check_format()
        requests = [{"request_range": each} for each in ranges]

        async def ask(url: str) -> Json:
            answer = await self._transact(url, [], requests)
            found = (response["response_range"].get("kvs", []) for response in answer.get("responses", []))
            try:
                return answer | {"items": self._items(chain.from_iterable(found))}
            except ControlDamaged as error:
                self._unsound.add(url)
                logger.warning("Passing over etcd at %s. %s", public_url(url), error)
                raise

        answer = await self._ask_any(ask)
        return Snapshot(int(answer["header"]["revision"]), answer["items"])

    def _items(self, found: Iterable[Json]) -> dict[str, Versioned]:
        items = {}
        for item in found:
            key = b64decode(item["key"]).decode(errors="replace").removeprefix(self._data)
            value = checksums.unwrap(key, b64decode(item.get("value", "")))
            items[key] = Versioned(value, int(item.get("mod_revision", 0)))
        return items

    def shun(self) -> None:
        self._unsound.add(self._urls[0])
        self._urls.append(self._urls.pop(0))

    async def swap(
        self, expect: Mapping[str, int], put: Mapping[str, bytes | None], *, hurried: bool = False
    ) -> int | None:
        await self._check_format()
        compare = [_has_version(encode(self._data + key), version) for key, version in expect.items()]
        writes = [
            _write(encode(self._data + key), None if data is None else checksums.wrap(key, data))
            for key, data in put.items()
        ]
        # A swap can be sent only once, so first find a member that works at this moment.
        unproven = time.monotonic() > self._answered_at + FRESH_S
        if unproven and not hurried:
            await self._ask_any(self._gateway.probe)
        url, began = self._urls[0], time.monotonic()
        patience_s = FIRST_HEDGE_S if unproven and hurried else SLOW_WRITE_S
        self._swaps += 1
        try:
            async with asyncio.timeout(self._limit_s) as limit:
                with beside(self._cut_short(url, self._term, limit, patience_s)):
                    answer = await self._transact(url, compare, writes)
        except TimeoutError as error:
            self._urls.sort(key=lambda each: each == url)  # It may answer every request that is smaller.
            self._unsound.add(url)
            waited = f"no answer in {time.monotonic() - began:.2g} s"
            raise ControlUnavailable(f"etcd at {public_url(url)}: {waited}") from error
        finally:
            self._swaps -= 1
        if url == self._urls[0]:
            self._answered_at = time.monotonic()
        return int(answer["header"]["revision"]) if answer.get("succeeded") else None

    async def put_unopened(self, put: Mapping[str, bytes]) -> None:
        """For filling a store that nobody can use yet. It may be written more than once."""
        writes = [_write(encode(self._data + key), checksums.wrap(key, data)) for key, data in put.items()]
        await self._ask_any(lambda url: self._transact(url, [], writes))

    async def _cut_short(self, url: str, term: str | None, limit: asyncio.Timeout, after_s: float) -> None:
        """Ends the wait for a write once etcd has gone on without its member, or under another leader.

        etcd drops such a write without a word, and whoever waits for it is probably handling that failure.
        """
        await asyncio.sleep(after_s)
        while (self._urls[0], self._term) == (url, term):
            await self._ask_any(self._gateway.probe)
            await asyncio.sleep(RETRY_PAUSE_S)
        if not limit.expired():
            limit.reschedule(0)

    async def wait(self, prefix: str, after: int) -> Snapshot | None:
        """Watches a majority of the members, since a frozen one looks the same as a quiet store."""
        watches = [self._watch(url, prefix, after) for url in self._urls[: len(self._urls) // 2 + 1]]
        with suppress(TimeoutError):
            async with asyncio.timeout(WAIT_LIMIT_S * random.uniform(0.7, 1)):
                await asyncio.sleep(0)
                while not any(watch.revision > after for watch in watches):
                    if all(watch.task.done() for watch in watches):
                        await asyncio.sleep(RETRY_PAUSE_S)
                        return None
                    await self._news.wait()
        return self._seen(max(watches, key=lambda watch: watch.revision), after)

    def _seen(self, watch: _Watch, after: int) -> Snapshot | None:
        """A read has to make sense of a deletion, or of damage."""
        written = [item for item in watch.written.values() if int(item["mod_revision"]) > after]
        if after < watch.revision < math.inf and all("value" in item for item in written):
            with suppress(ControlDamaged):
                return Snapshot(int(watch.revision), self._items(written))
        return None

    async def changes(self, after: int) -> AsyncIterator[tuple[int, dict[str, bytes | None]]]:
        """Later revisions and what they wrote, where None is a deletion, until the watch breaks."""
        async for revision, written in self._gateway.changes(self._urls[0], self._data, after):
            if revision == math.inf:
                return
            latest = {item["key"]: item for item in written}
            items = self._items(latest.values())
            yield int(revision), {key: item.value or None for key, item in items.items()}

    def _watch(self, url: str, prefix: str, after: int) -> "_Watch":
        """A watch serves many waits, since each new one costs a TLS handshake while a failover goes on."""
        watch = self._watches.get((url, prefix))
        if watch and not watch.task.done() and watch.after <= after:
            return watch
        if watch:
            watch.task.cancel()
        watch = _Watch(self._gateway.changes(url, self._data + prefix, after), after, self._announce)
        self._watches[url, prefix] = watch
        return watch

    def _announce(self) -> None:
        self._news.set()
        self._news.clear()

    async def _transact(self, url: str, compare: list[Json], success: list[Json]) -> Json:
        # A transaction that could write goes through the Raft log. One that cannot takes a short cut that,
        # before etcd 3.4.42, 3.5.28 and 3.6.9, may give a stale answer after a member was paused.
        could_write = [_write(encode(self._data[:-1]), None)]
        request = {"compare": compare, "success": success, "failure": could_write}
        return await self._gateway.post(url, "kv/txn", request)

    async def _check_format(self) -> None:
        if self._format_checked:
            return
        get = {"request_range": {"key": self._format_key}}
        request = {
            "compare": [_has_version(self._format_key, 0)],
            "success": [_write(self._format_key, FORMAT), get] if self._initialize else [get],
            "failure": [get],
        }
        answer = await self._ask_any(lambda url: self._gateway.post(url, "kv/txn", request))
        items = answer["responses"][-1]["response_range"].get("kvs")
        if not items:
            raise Unopened("etcd is waiting for all of its members to join for the first time")
        if (found := b64decode(items[0].get("value", ""))) != FORMAT:
            raise ControlUnavailable(f"etcd holds format {found!r}, and this rollbook reads {FORMAT!r}")
        self._format_checked = True

    def _pause_s(self) -> float:
        """A tenth of the outage so far: an election is over in quick tries, and a long wait costs little."""
        outage_s = time.monotonic() - self._failing_since
        return min(max(RETRY_PAUSE_S, outage_s / 10), LONGEST_PAUSE_S) * random.uniform(0.5, 1.5)

    async def _ask_any(self, ask: Callable[[str], Awaitable[Json]]) -> Json:
        """The first answer to a request that is safe to repeat.

        The next member is asked whenever one fails or is slow. Slow attempts stay in the race. If the
        last few answers were all slow, it is CPU that is short, and asking more would only take more of it.
        """
        order = list(self._urls)
        attempts: dict[asyncio.Future[Json], str] = {}
        failures: dict[str, str] = {}
        damaged: set[str] = set()
        hedge_s = max(FIRST_HEDGE_S, self._pause_s(), min(2 * min(self._latencies), self._limit_s / 2))
        try:
            async with asyncio.timeout(self._limit_s):
                while True:
                    for url in order:
                        attempts[self._attempt(ask(url))] = url
                        done, _ = await asyncio.wait(
                            attempts, timeout=hedge_s, return_when=asyncio.FIRST_COMPLETED
                        )
                        for attempt in done:
                            member = attempts.pop(attempt)
                            try:
                                answer = attempt.result()
                            except ControlUnavailable as error:
                                failures[member] = str(error)
                                if isinstance(error, ControlDamaged):
                                    damaged.add(member)
                                    if damaged >= set(order):
                                        raise
                            else:
                                self._urls.sort(key=lambda url: (url != member, url in failures))
                                self._answered_at = time.monotonic()
                                self._term = answer.get("header", {}).get("raft_term")
                                self._failing_since = math.inf
                                return answer
                        self._failing_since = min(self._failing_since, time.monotonic())
                        if not done:
                            failures.setdefault(url, f"etcd at {public_url(url)}: no answer")
                            hedge_s *= 1.25
                    await asyncio.sleep(self._pause_s())
        except TimeoutError as error:
            raise ControlUnavailable("; ".join(failures.values()) or "etcd gave no answer") from error
        finally:
            for (url, _), watch in self._watches.items():
                if url in failures:
                    watch.task.cancel()
            for attempt in attempts:
                asyncio.get_running_loop().call_later(LINGER_S, attempt.cancel)

    def _attempt(self, request: Awaitable[Json]) -> asyncio.Future[Json]:
        began, attempt = time.monotonic(), asyncio.ensure_future(request)

        def end(_: object) -> None:
            self._attempts.remove(attempt)
            if not attempt.cancelled() and not attempt.exception():
                self._latencies.append(time.monotonic() - began)

        self._attempts.add(attempt)
        attempt.add_done_callback(end)
        return attempt


def _has_version(key: str, version: int) -> Json:
    return {"key": key, "target": "MOD", "result": "EQUAL", "mod_revision": version}


def _write(key: str, value: bytes | None) -> Json:
    if value is None:
        return {"request_delete_range": {"key": key}}
    return {"request_put": {"key": key, "value": encode(value)}}
