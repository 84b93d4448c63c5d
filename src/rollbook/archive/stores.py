"""Where an archive's files are kept: a directory that every host has mounted, or an S3 bucket."""

import asyncio
import errno
import os
import random
import re
import shutil
import time
import uuid
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractAsyncContextManager, asynccontextmanager, contextmanager, suppress
from functools import lru_cache, partial
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple, Protocol, TypeVar
from urllib.parse import unquote

from obstore import exceptions
from obstore.store import S3Store

from rollbook.archive import reserve
from rollbook.config import S3_URL
from rollbook.core.errors import ApiError
from rollbook.system import paths
from rollbook.system.durable import BAD_BLOCK, make_directory, sync_directory

if TYPE_CHECKING:
    from obstore import GetResult

T = TypeVar("T")

RETRY_S = 20
"""How long one request to a bucket is tried again, and how long a directory has to show that it works."""
REQUEST_S, _SLOWEST_S = 30, 480
"""The first limit on one request to a bucket, and that on a transfer once the link has shown itself slow."""
_SILENCES_S = 4.0, 8.0
"""A small request that has no answer after each of these is sent once more."""
_SMALL_BYTES = 2**16
_BINS, _ANNOUNCED = "dropping", ".deleting"
_FIRST_BACKOFF_S, _LONGEST_BACKOFF_S = 0.1, 2
_NO_DIRECTORY = "there is no such directory. Mount it, or create it for a new run"
_MOUNT_POINT = (
    "it is a mount point, and so would pass for a new run's archive whenever nothing is mounted there. "
    "Create a directory inside it, and name that"
)
_FAILURES = exceptions.BaseError, OSError, ValueError
_ABSENT = FileNotFoundError, exceptions.NotFoundError


class Entry(NamedTuple):
    size: int
    modified: float
    """By the store's clock."""


class Overtaken(Exception):
    """The name may now be another file's, so nothing was deleted."""


Deletion = Callable[[], Awaitable[bool]]
"""As `Store.delete`, or it raises `Overtaken`."""


class Store(Protocol):
    """Names are `folder/file`. A failure is an `ApiError`."""

    async def read(self, name: str) -> bytes | None: ...

    async def read_ranges(self, name: str, ranges: Sequence[tuple[int, int]]) -> list[bytes]:
        """Each (start, length), which must lie within the file."""

    async def size(self, name: str) -> int:
        """0 if there is no such file."""

    async def write(self, name: str, data: bytes, *, replace: bool = True) -> bool:
        """Whole or not at all, and durable on return. False if it exists and may not be replaced."""

    async def entries(self, folder: str) -> dict[str, Entry]: ...

    async def delete(self, name: str) -> bool:
        """False if it took several tries, since one may yet arrive and delete a later namesake."""

    def deleting(self, name: str) -> AbstractAsyncContextManager[Deletion | None]:
        """For the file that has this name now, if any, however long its caller is then suspended."""

    async def flush(self, folder: str) -> None:
        """Makes durable each file that can be seen in it, even if its own write failed or is not over."""


def open_store(location: str) -> Store:
    """A location that is refused is not repeated in the message, since it may hold a password."""
    if bucket := S3_URL.fullmatch(location):
        return _bucket(bucket[1], (bucket[2] or "").strip("/"))
    path = unquote(location.removeprefix("file://")) if location.startswith("file://") else location
    if not path.startswith("/") or not path.isprintable():
        raise ApiError(
            400,
            "invalid_archive",
            "An archive is an absolute path that every host shares, or s3://BUCKET/PREFIX. "
            "S3's endpoint and credentials come from the AWS_* variables of each host.",
        )
    return Directory(Path(path))


async def require_directory(store: Store) -> None:
    """A missing directory lists as empty. A missing bucket fails by itself."""
    if isinstance(store, Directory):
        await store.require()


async def require_no_mount_point(store: Store) -> None:
    if isinstance(store, Directory):
        await store.require_no_mount_point()


async def create_directory(store: Store) -> None:
    """Only for a place that a request names. If the `archive` setting's is missing, so may its mount be."""
    if isinstance(store, Directory):
        await store.create()


async def keep_reserve(store: Store) -> None:
    """Before a save writes anything that takes room."""
    if isinstance(store, Directory):
        await store.keep_reserve()


async def require_exclusive_writes(store: Store) -> None:
    """Two saves of one name must not both succeed. A directory's hard links see to that."""
    if isinstance(store, Bucket):
        await store.require_if_none_match()


@asynccontextmanager
async def _announcing(store: Store, name: str) -> AsyncIterator[Deletion | None]:
    """For a store that can only delete by name, whichever file has that by then.

    An empty file beside it says that a deletion is coming, and no save of that name counts meanwhile.
    The deleter looks at the file after it has said so, and a save looks for the announcement after it has
    written. So one of them sees the other. The announcement stays if the deletion may yet arrive.
    """
    await store.write(announcement := f"{name}.{uuid.uuid4().hex[:16]}{_ANNOUNCED}", b"")
    is_over = True

    async def delete() -> bool:
        nonlocal is_over
        is_over = False
        is_over = await store.delete(name)
        return is_over

    try:
        yield None if await store.read(name) is None else delete
    finally:
        if is_over:
            await store.delete(announcement)


async def announced_deletion(store: Store, name: str) -> str | None:
    """The file which says that a deletion of `name` may be coming, if there is one."""
    pattern = re.compile(rf"{re.escape(name)}\.[0-9a-f]{{16}}{re.escape(_ANNOUNCED)}")
    return next(filter(pattern.fullmatch, await store.entries(name.partition("/")[0])), None)


class BadBlock(ApiError):
    """The file may be damaged. A mount that has failed can say the same."""


class NoRoom(ApiError):
    """The directory's disk or quota is full."""


_KINDS = dict.fromkeys(BAD_BLOCK, BadBlock) | dict.fromkeys(reserve.NO_ROOM, NoRoom)


def unusable(where: object, why: object, kind: type[ApiError] = ApiError) -> ApiError:
    # Not a 503: the bucket's client has retried already, and the usual causes need an operator.
    return kind(424, "archive_unavailable", f"Cannot use {where}: {why}.")


@lru_cache(maxsize=16)
def _threads_of(location: Path | str) -> ThreadPoolExecutor:
    """Each archive has its own, since one that hangs keeps them."""
    return ThreadPoolExecutor(32, "archive")


class Directory:
    """Not through obstore, so that each file is private and is fsynced with its directory."""

    def __init__(self, root: Path) -> None:
        self._root = root

    async def _do(self, name: str, work: Callable[[Path], T]) -> T:
        try:
            return await asyncio.wrap_future(_threads_of(self._root).submit(work, self._root / name))
        except OSError as error:
            kind = _KINDS.get(error.errno or 0, ApiError)
            raise unusable(self._root / name, error.strerror, kind) from error

    async def read(self, name: str) -> bytes | None:
        def read(path: Path) -> bytes | None:
            with suppress(FileNotFoundError):
                return path.read_bytes()
            return None

        return await self._do(name, read)

    async def read_ranges(self, name: str, ranges: Sequence[tuple[int, int]]) -> list[bytes]:
        def read(path: Path) -> list[bytes]:
            # In one piece: a system call for each row would take the interpreter's lock each time.
            first, last = min(ranges)[0], max(start + length for start, length in ranges)
            with path.open("rb") as file:
                file.seek(first)
                data = file.read(last - first)
            return [data[start - first : start - first + length] for start, length in ranges]

        return await self._do(name, read)

    async def size(self, name: str) -> int:
        return await self._glance(name, lambda path: found.st_size if (found := paths.status(path)) else 0)

    async def require(self) -> None:
        if not await self._glance("", paths.is_directory):
            raise unusable(self._root, _NO_DIRECTORY)

    async def require_no_mount_point(self) -> None:
        if await self._glance("", paths.is_mount_point):
            raise unusable(self._root, _MOUNT_POINT)

    async def create(self) -> None:
        await self._do("", make_directory)

    async def keep_reserve(self) -> None:
        await self._do("", reserve.fill)

    async def _glance(self, name: str, look: Callable[[Path], T]) -> T:
        """Every job begins with this, so a mount that hangs shows here."""
        try:
            async with asyncio.timeout(RETRY_S):
                return await self._do(name, look)
        except TimeoutError:
            raise unusable(self._root / name, f"it has not answered in {RETRY_S} s") from None

    async def write(self, name: str, data: bytes, *, replace: bool = True) -> bool:
        def write(path: Path) -> bool:
            if not paths.is_directory(self._root):
                raise unusable(self._root, _NO_DIRECTORY)
            make_directory(path.parent)
            unfinished = path.with_name(f"{uuid.uuid4().hex}.partial")
            try:
                with open(os.open(unfinished, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
                    file.write(data)
                    file.flush()
                    os.fsync(file.fileno())
                if replace:
                    os.replace(unfinished, path)
                    return True
                with suppress(FileExistsError):
                    os.link(unfinished, path)
                    return True
                return False
            finally:
                unfinished.unlink(missing_ok=True)
                sync_directory(path.parent)

        return await self._do(name, write if data else partial(reserve.drawing_on, self._root, write))

    async def entries(self, folder: str) -> dict[str, Entry]:
        def scan(path: Path) -> dict[str, Entry]:
            return {
                f"{folder}/{file.name}": Entry(status.st_size, status.st_mtime)
                for file in paths.inside(path)
                if (status := paths.status(file))
            }

        return await self._do(folder, scan)

    async def delete(self, name: str) -> bool:
        def delete(path: Path) -> None:
            path.unlink(missing_ok=True)
            with suppress(FileNotFoundError):
                sync_directory(path.parent)

        await self._do(name, delete)
        return True

    @asynccontextmanager
    async def deleting(self, name: str) -> AsyncIterator[Deletion | None]:
        """It moves the file into a bin, and whoever else would free the name first takes that bin away."""
        bins, ending = self._root / _BINS, f"_{Path(name).name}"
        own = bins / f"{uuid.uuid4().hex}{ending}"

        def remove(bin: Path) -> None:
            try:
                shutil.rmtree(bin)
            except OSError as error:
                if error.errno not in (errno.ENOENT, errno.ENOTEMPTY):  # Either way, it will take no more.
                    raise

        def begin(_: Path) -> None:
            make_directory(own)
            for other in paths.inside(bins):
                if other != own and other.name.endswith(ending):
                    remove(other)

        def move(path: Path) -> bool:
            try:
                os.replace(path, own / path.name)
            except FileNotFoundError:
                raise Overtaken from None
            sync_directory(path.parent)
            return True

        try:
            await self._do(name, begin)
        except NoRoom:  # A full disk must be pruned too.
            async with _announcing(self, name) as delete:
                yield delete
            return
        try:
            yield partial(self._do, name, move) if await self._do(name, paths.exists) else None
        finally:
            await self._do(name, lambda _: remove(own))

    async def flush(self, folder: str) -> None:
        def flush(path: Path) -> None:
            with suppress(FileNotFoundError):
                sync_directory(path)

        await self._do(folder, flush)


def _s3_code(error: BaseException) -> str | None:
    return code[1] if (code := re.search(r"<Code>([A-Za-z]{1,40})</Code>", str(error))) else None


def _status(error: BaseException) -> str | None:
    """The library gives it only in its message."""
    return found[1] if (found := re.search(r"non-2xx status code: ([0-9]{3})", str(error))) else None


class _NotFromS3(ValueError):
    """A gateway has answered with a page of its own."""


def _passes(error: BaseException) -> bool:
    """Whether another try may do better."""
    if isinstance(error, _NotFromS3 | exceptions.AlreadyExistsError):
        return True
    if status := _status(error):
        code = _s3_code(error)
        return (
            status >= "500"
            or status in ("408", "429")
            or code == "RequestTimeout"
            or (status, code) == ("404", None)
        )
    return isinstance(error, exceptions.GenericError)


class Bucket:
    def __init__(self, bucket: str, prefix: str) -> None:
        self._url = f"s3://{bucket}/{prefix}".rstrip("/")
        self._bucket, self._prefix, self._limit_s = bucket, prefix, REQUEST_S
        self._store = self._patient = self._client()
        self._heeds_if_none_match = False
        """Only success is remembered, so that a server which has been mended needs no restart."""

    def _client(self, headers: dict[str, str] | None = None) -> S3Store:
        with self._errors(""):
            return S3Store(
                self._bucket,
                prefix=self._prefix or None,
                config={"disable_bulk_delete": True} if headers else None,  # That kind heeds no `If-Match`.
                # Only an endpoint that the operator gave can be HTTP.
                client_options={
                    "allow_http": True,
                    "timeout": f"{self._limit_s}s",
                    "default_headers": headers or {},
                },
                retry_config={"max_retries": 0},  # It would try too few failures again, and hide the rest.
            )

    # The library's own async calls run on threads that can abort the interpreter as it exits, so we use ours.

    @contextmanager
    def _errors(self, name: str) -> Iterator[None]:
        """The library's message is never passed on: it quotes answers, which can quote keys and tokens."""
        try:
            yield
        except _FAILURES as error:
            if code := _s3_code(error):
                why = f"the server answered {code}"
            else:
                why = f"the request failed ({type(error).__name__})"
            advice = "Check the bucket, and AWS_ENDPOINT_URL, AWS_REGION and the credentials on every host"
            raise unusable(f"{self._url}/{name}", f"{why}. {advice}") from None

    async def _first_answer(self, request: Callable[[], T], again_after_s: Sequence[float]) -> T:
        """Sends it once more after each of those silences, and takes the first success or final error.

        One connection can stall while the bucket serves all others. The earlier tries go on, since the bucket
        may only be slow. If all fail, the error is that of the last to do so.
        """
        tries = set[asyncio.Future[T]]()
        silences = iter(again_after_s)
        try:
            tries.add(asyncio.wrap_future(_threads_of(self._url).submit(request)))
            while True:
                ended, tries = await asyncio.wait(
                    tries, timeout=next(silences, None), return_when=asyncio.FIRST_COMPLETED
                )
                if not ended:
                    tries.add(asyncio.wrap_future(_threads_of(self._url).submit(request)))
                    continue
                first = sorted(ended, key=lambda each: each.exception() is not None)[0]
                if not (error := first.exception()) or not tries or not _passes(error):
                    return first.result()
        finally:
            for each in tries:
                each.cancel()

    async def _do(self, name: str, request: Callable[[], T], *, is_transfer: bool = False) -> T:
        """A transfer is not sent beside itself, since on a slow link each try would hold up the other."""
        deadline, backoff_s = time.monotonic() + RETRY_S, _FIRST_BACKOFF_S
        with self._errors(name):
            while True:
                try:
                    return await self._first_answer(request, () if is_transfer else _SILENCES_S)
                except _FAILURES as error:
                    if not _passes(error) or time.monotonic() > deadline:
                        raise
                await asyncio.sleep(backoff_s * random.uniform(0.5, 1))
                backoff_s = min(2 * backoff_s, _LONGEST_BACKOFF_S)

    async def _transfer(self, name: str, request: Callable[[], T]) -> T:
        """The library limits a whole request, however well it goes. So a slow link gets a longer limit."""
        while True:
            began, limit_s = time.monotonic(), self._limit_s
            try:
                return await self._do(name, request, is_transfer=True)
            except ApiError:
                if time.monotonic() - began < limit_s or limit_s >= _SLOWEST_S:
                    raise
            await self.size(name)  # It fails if the bucket is not just slow.
            if self._limit_s == limit_s:  # In one step, since each try that is cut off takes up the link.
                self._limit_s = _SLOWEST_S
                self._patient = self._client()

    def _get(self, name: str) -> bytes | None:
        return None if (found := self._open(name)) is None else bytes(found.bytes())

    def _open(self, name: str) -> "GetResult | None":
        """A 404 may also be about the bucket, or be a gateway's."""
        try:
            found = self._patient.get(name)
        except _ABSENT as error:
            if _s3_code(error) == "NoSuchKey":
                return None
            raise
        if not found.meta["e_tag"]:
            raise _NotFromS3
        return found

    async def read(self, name: str) -> bytes | None:
        return await self._transfer(name, lambda: self._get(name))

    async def read_ranges(self, name: str, ranges: Sequence[tuple[int, int]]) -> list[bytes]:
        starts, lengths = zip(*ranges, strict=True)
        parts = await self._transfer(
            name, lambda: self._patient.get_ranges(name, starts=starts, lengths=lengths)
        )
        return list(map(bytes, parts))

    async def size(self, name: str) -> int:
        """An answer to HEAD has no code. Nothing is deleted on the word of this one."""

        def size() -> int:
            try:
                return self._store.head(name)["size"]
            except _ABSENT:
                return 0
            except _FAILURES as error:
                if not _passes(error):  # The answer to this one says why, as for a token that has expired.
                    with suppress(*_ABSENT):
                        self._store.get_range(name, start=0, length=1)
                raise

        return await self._do(name, size)

    async def write(self, name: str, data: bytes, *, replace: bool = True) -> bool:
        """The library says "already exists" for a 409 too, by which S3 means "not written, try again"."""
        small = len(data) <= _SMALL_BYTES

        def write() -> bool:
            try:
                store = self._store if small else self._patient
                store.put(name, data, mode="overwrite" if replace else "create", use_multipart=False)
            except exceptions.AlreadyExistsError:
                if replace or self._get(name) is None:
                    raise
                return False
            return True

        return await (self._do if small else self._transfer)(name, write)

    async def entries(self, folder: str) -> dict[str, Entry]:
        listed = await self._do(folder, lambda: self._store.list(folder).collect())
        return {each["path"]: Entry(each["size"], each["last_modified"].timestamp()) for each in listed}

    async def delete(self, name: str) -> bool:
        return await self._delete(name, self._store.delete)

    @asynccontextmanager
    async def deleting(self, name: str) -> AsyncIterator[Deletion | None]:
        if not await self.heeds_if_match():
            async with _announcing(self, name) as delete:
                yield delete
            return
        tag = await self._do(name, lambda: None if (got := self._open(name)) is None else got.meta["e_tag"])
        yield partial(self._delete, name, partial(self._delete_if, tag)) if tag else None

    def _delete_if(self, tag: str, name: str) -> None:
        try:
            self._client({"If-Match": tag}).delete(name)
        except exceptions.PreconditionError:
            raise Overtaken from None

    # Some servers and gateways drop a condition that they do not know, and answer as if it had been met.

    @asynccontextmanager
    async def _probe(self) -> AsyncIterator[str]:
        """An empty file, which fits any quota, to try a condition on. One that is left behind lapses."""
        await self.write(name := f"busy/{uuid.uuid4().hex}.probe", b"")
        try:
            yield name
        finally:
            with suppress(ApiError):
                await self.delete(name)

    async def require_if_none_match(self) -> None:
        if not self._heeds_if_none_match:
            async with self._probe() as name:
                if await self.write(name, b"another", replace=False):
                    why = "it ignores `If-None-Match` on a put, so one save could silently replace another"
                    raise unusable(self._url, f"{why}. Use a server that heeds that, or a directory")
            self._heeds_if_none_match = True

    async def heeds_if_match(self) -> bool:
        """On a delete."""

        def is_refused(name: str) -> bool:
            try:
                self._delete_if(f'"{"0" * 32}"', name)
            except Overtaken:
                return True
            except exceptions.GenericError as error:
                if _status(error) not in ("400", "501"):  # By which it says that it has no such condition.
                    raise
            except _ABSENT:  # An earlier try has deleted it.
                pass
            return False

        async with self._probe() as name:
            return await self._do(name, partial(is_refused, name))

    async def _delete(self, name: str, request: Callable[[str], None]) -> bool:
        tries = 0

        def delete() -> None:
            nonlocal tries
            tries += 1
            try:
                request(name)
            except _ABSENT as error:
                if _s3_code(error) != "NoSuchKey":
                    raise

        await self._do(name, delete)
        return tries == 1

    async def flush(self, folder: str) -> None:
        """An object that can be seen is durable."""


_bucket = lru_cache(maxsize=8)(Bucket)
"""A bucket's client keeps its connections and credentials."""
