"""A run that is preempted, and goes on from its archive in a new cluster of another size."""

import asyncio
import time

from rollbook.drill.faults import fault, kill_worker
from rollbook.drill.readings import insist
from rollbook.drill.record import Restore
from rollbook.drill.scenarios import AWKWARD, RECOVERY_LIMIT_S, scenario
from rollbook.drill.trainer import Trainer


@scenario("new-cluster", AWKWARD)
async def new_cluster(trainer: Trainer) -> None:
    """Saves under load. Twice, the cluster is destroyed and a larger one goes on from the archive."""
    for _ in range(2):
        await trainer.play()
        await saved_checkpoint(trainer)
    await move(trainer)
    await trainer.play()
    name = await trainer.checkpoint()
    await asyncio.gather(_save(trainer, name), kill_worker(trainer), trainer.play())
    await saved_checkpoint(trainer, within_s=RECOVERY_LIMIT_S)
    await move(trainer)
    await trainer.play()
    await trainer.checkpoint()


async def saved_checkpoint(trainer: Trainer, within_s: float = 0) -> None:
    await asyncio.gather(_save(trainer, await trainer.checkpoint(within_s=within_s)), trainer.play())


def _archive(trainer: Trainer) -> str:
    return str(trainer.cluster.directory.with_name("archive"))


async def _save(trainer: Trainer, name: str) -> None:
    began = time.time()
    saved = await insist(lambda: trainer.book.save(name, _archive(trainer)))
    sizes = f"{saved.new_bytes / 1e6:,.1f} MB new of {saved.bytes / 1e6:,.1f} MB"
    trainer.say(f"Saved {name} in {time.time() - began:.2f} s: {sizes}")


async def move(trainer: Trainer) -> None:
    await trainer.audit()
    book, cluster = trainer.book, trainer.cluster
    *earlier, last = trainer.committed
    hosts = len(cluster.hosts) + 1
    with fault(trainer, f"Destroying the cluster, and starting one of {hosts} hosts", killed=cluster.workers):
        await cluster.replace_with_larger(hosts)
    began = time.time()
    await book.load(last.name, _archive(trainer))
    restore = Restore(last.name, await book.restore(last.name), began, time.time(), new_cluster=True)
    trainer.say(f"Loaded and restored {last.name} in {restore.ended - began:.2f} s")
    await trainer.fleet.move_to((await book.status()).cluster)
    await trainer.follow(restore)
    await trainer.fleet.start()
    for pause in earlier:  # While it serves. The drill reads every checkpoint again at its end.
        await book.load(pause.name, _archive(trainer))
