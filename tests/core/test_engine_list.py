"""Which model servers are used while the hosts' files are edited and the hosts restart one by one."""

from random import Random
from types import SimpleNamespace

from msgspec.structs import replace

from rollbook.core.cluster import engines
from rollbook.core.cluster.run import Run
from rollbook.protocol.view import View
from rollbook.protocol.waiting import Crew
from rollbook.protocol.workers import engine_list


async def test_an_edited_file_reaches_the_workers_that_read_the_old_one():
    view, used = View(None, Random(1)), {}

    async def update(decide):
        view.learn(replace(decide(view.run, None).run, serial=view.run.serial + 1))

    def start(name, configured):
        process = SimpleNamespace(view=view, crew=Crew())
        engine_list.follow(process, configured, lambda urls: used.update({name: list(urls)}))

    view.update = update
    view.learn(Run("c", ("h0", "h1"), 1))
    start("running", ["old"])
    await update(lambda run, _: engines.set_engines(run, ["set"], engines.digest(["old"]), None))
    assert used == {"running": ["set"]}
    serial = view.run.serial
    start("restarted", ["edited"])
    assert await view.changed.until(lambda: view.run.serial > serial, 30)
    assert used == {"running": ["edited"], "restarted": ["edited"]}
