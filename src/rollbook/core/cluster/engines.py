"""Which model servers a run uses: the configuration file's, or a list that a request has put in their place.

The later of the two changes counts. So a list outlasts restarts, until the file's own is edited.
"""

from collections.abc import Iterable, Sequence
from hashlib import blake2b

from msgspec.structs import replace

from rollbook.core.cluster.answers import Guard
from rollbook.core.cluster.run import Change, EngineList, Run, obeying
from rollbook.core.models import DEFAULT, request_for


def digest(configured: Iterable[str]) -> bytes:
    return blake2b(" ".join(sorted(configured)).encode(), digest_size=8).digest()


def list_of(run: Run, model: str) -> EngineList | None:
    return run.engines if model == DEFAULT else run.named_engines.get(model)


def set_engines(
    run: Run,
    urls: Sequence[str],
    configured: bytes,
    request_id: str | None,
    model: str = DEFAULT,
    after: int | None = None,
) -> Change | None:
    guard = Guard("engines", request_for(model, request_id), after)
    same = (before := list_of(run, model)) and (before.urls, before.configured) == (tuple(urls), configured)
    if same and not request_id and after is None:
        return None
    listed = EngineList(tuple(urls), configured, run.serial + 1)
    if model == DEFAULT:
        return obeying(run, guard, Change(replace(run, engines=listed)))
    return obeying(run, guard, Change(replace(run, named_engines=run.named_engines | {model: listed})))


def in_force(run: Run, configured: bytes, started: int, model: str = DEFAULT) -> EngineList | None:
    """For a worker whose file has that digest, and which first read the run's record at that serial."""
    listed = list_of(run, model)
    return listed if listed and (listed.configured == configured or listed.serial > started) else None


def replace_outdated(
    run: Run, configured: Sequence[str], started: int, model: str = DEFAULT
) -> Change | None:
    """The edited file's list goes in the record, since the workers that run on have read the old file."""
    outdated = list_of(run, model) and not in_force(run, digest(configured), started, model)
    return set_engines(run, configured, digest(configured), None, model) if outdated else None
