"""A save that is only ever put off shows as failing."""

from rollbook.archive import setting
from rollbook.archive.dispatch import Dispatcher
from rollbook.core.errors import ApiError
from tests.sim.stage import perform


def test_a_lasting_503_is_noted_until_the_save_succeeds(monkeypatch):
    async def nobody(*_):
        raise ApiError(503, "ledger_unavailable", "Nobody could look.")

    async def script(stage):
        async def follow():
            setting.follow(stage.program(worker), "/a")

        worker, store = stage.workers[0], stage.cluster.store
        await stage.start(worker, follow())
        with monkeypatch.context() as patch:
            patch.setattr(Dispatcher, "require_shared", nobody)
            await stage.requests.commit("c", (await stage.prepare(worker, "c")).epoch)
            await stage.until(lambda: store.run.failing)
            assert store.run.failing == {"c": "Nobody could look."}
        await stage.until(lambda: not store.run.failing)

    assert perform(script, 0, archive_s=0.002, habits=("archives",)) is None
