"""Setting a worker's models up from its file, and finding one that a trainer's request names."""

import asyncio
import logging
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from functools import cache, partial

from rollbook.config import Config
from rollbook.core.cluster.run import Change, Run
from rollbook.core.cluster.versions import note_labelled, weights_of
from rollbook.core.errors import ApiError
from rollbook.core.models import Role
from rollbook.engines.models import Models
from rollbook.engines.token_in import TokenIn
from rollbook.engines.untrained import Untrained
from rollbook.engines.upstream import Upstreams
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.process import Process
from rollbook.protocol.trouble import Trouble
from rollbook.protocol.workers import engine_list
from rollbook.protocol.workers.engine_monitor import PING_S, TICK_S, EngineMonitor
from rollbook.protocol.workers.shard_client import require_reach
from rollbook.protocol.workers.worker import Worker
from rollbook.server import meters

logger = logging.getLogger(__name__)


def roles(config: Config) -> dict[str, Role]:
    tables = config.tables()
    trained = sum(table.train for table in tables.values())
    return {name: Role(name, table.train, table.train and trained == 1) for name, table in tables.items()}


def role_named(config: Config, name: str | None) -> Role:
    """With no name, the only trained model."""
    known = roles(config)
    for role in known.values():
        if role.name == name or (name is None and role.only):
            return role
    if name is None:
        message = f"The cluster does not train exactly one model, so give `model`: {', '.join(known)}."
        raise ApiError(400, "invalid_request", message)
    raise ApiError(
        404, "model_not_found", f"No model is named {name[:200]!r}. The cluster has {', '.join(known)}."
    )


@asynccontextmanager
async def open_models(config: Config, worker: Worker) -> AsyncIterator[Models]:
    async with AsyncExitStack() as stack:
        each = [
            await stack.enter_async_context(_upstreams(config, role, worker))
            for role in roles(config).values()
        ]
        yield Models(each, {name: table.aliases for name, table in config.models.items()})


def _upstreams(config: Config, role: Role, worker: Worker) -> Upstreams:
    table, view = config.tables()[role.name], worker.process.view
    now_set = weights_of(view.run, role)

    def follow() -> None:
        """Each call reads them several times, so they are looked up only when the record changes."""
        nonlocal now_set
        now_set = weights_of(view.run, role)
        made.note_weights()

    def version() -> str | None:
        return now_set.version

    if table.tokenizer:
        made: Upstreams = TokenIn(table.upstreams, table, version, partial(worker.ancestry, from_parent=True))
    else:
        made = (Upstreams if role.trained else Untrained)(table.upstreams, table, version)
    made.role, made.served_as = role, lambda: now_set.served_as
    made.were_labelled = lambda: role.name in view.run.labelled
    made.require_reach = partial(require_reach, worker.process)
    made.goes_by_table = role.name in config.models and not config.models[role.name].model
    made.open_roll = lambda: view.run.rolling
    made.savers.restored_rolls = lambda: view.run.restored_rolls
    made.tally.count_saving = lambda outcome: meters.SAVINGS.labels(outcome).inc()
    tries = cache(meters.ENGINE_TRIES.labels)
    made.tally.count = lambda outcome: tries(outcome).inc()
    made.tally.count_unrecorded = meters.UNRECORDED.inc
    view.listeners.append(follow)
    return made


def watch(models: Models, config: Config, worker: Worker) -> None:
    """Keep each in step with the run's record, and look after its servers."""
    process, tables = worker.process, config.tables()
    process.policy = next((model.role for model in models if model.role.only), None)
    trained = [model.pool.versions for model in models if model.role.trained]
    process.engine_versions = lambda: [version for each in trained for version in each.in_use]
    for model in models:
        name = model.role.name
        engine_list.follow(process, tables[name].upstreams, model.pool.use, name)
        worker.lookouts[name] = EngineMonitor(
            process,
            model.pool,
            tables[name].update_patience_s,
            model.role,
            lambda: bool(worker.session and worker.session.admits_any()),
        )
        worker.lookouts[name].start()
        process.crew.spawn(_watch_alone(process, model))
        if model.role.trained:
            process.crew.spawn(_record_labelling(process, model))


async def _watch_alone(process: Process, model: Upstreams) -> None:
    """A host that is cut off from the others may have lost the model servers too."""
    while True:
        await asyncio.sleep(PING_S)
        if process.reach.hopeless:
            await model.pool.leave_unreachable()


async def _record_labelling(process: Process, model: Upstreams) -> None:
    """Again after a restore of an earlier checkpoint, since that changes no server."""

    def decide(run: Run, _: object) -> Change | None:
        return note_labelled(run, model.role) if model.pool.versions.are_given else None

    view, trouble = process.view, Trouble(logger, "Recording that the model servers name their versions")
    while True:
        if view.run.first_worker == process.name and decide(view.run, None):
            with trouble.catching(ControlUnavailable):
                await view.update(decide)
        await asyncio.sleep(TICK_S)
