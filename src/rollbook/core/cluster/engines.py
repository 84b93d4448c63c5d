"""Which model servers a run uses: the configuration file's, or a list that a request has put in their place.

The later of the two changes counts. So a list outlasts restarts, until the file's own is edited.
"""

from collections.abc import Iterable, Sequence
from hashlib import blake2b

from msgspec.structs import replace

from rollbook.core.cluster.run import REQUESTS_KEPT, Change, EngineList, Run


def digest(configured: Iterable[str]) -> bytes:
    return blake2b(" ".join(sorted(configured)).encode(), digest_size=8).digest()


def set_engines(run: Run, urls: Sequence[str], configured: bytes, request_id: str | None) -> Change | None:
    same = run.engines and (run.engines.urls, run.engines.configured) == (tuple(urls), configured)
    if request_id in run.engine_requests or (same and not request_id):
        return None
    requests = (*run.engine_requests, request_id)[-REQUESTS_KEPT:] if request_id else run.engine_requests
    listed = EngineList(tuple(urls), configured, run.serial + 1)
    return Change(replace(run, engines=listed, engine_requests=requests))


def in_force(run: Run, configured: bytes, started: int) -> EngineList | None:
    """For a worker whose file has that digest, and which first read the run's record at that serial."""
    listed = run.engines
    return listed if listed and (listed.configured == configured or listed.serial > started) else None


def replace_outdated(run: Run, configured: Sequence[str], started: int) -> Change | None:
    """The edited file's list goes in the record, since the workers that run on have read the old file."""
    outdated = run.engines and not in_force(run, digest(configured), started)
    return set_engines(run, configured, digest(configured), None) if outdated else None
