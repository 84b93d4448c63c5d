"""Clusters that are only their records, with no process and no call. Their archives are real directories.

Each runs the product's own requests: the handlers of restores, resumes and saves, and pins and deletions.
"""

from copy import copy
from functools import partial
from itertools import count
from pathlib import Path
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from rollbook.archive import setting, stores, thinning
from rollbook.archive.archivist import Archivist
from rollbook.archive.files import Archive
from rollbook.archive.loader import Loader
from rollbook.archive.newest import ArchiveSaves
from rollbook.core.cluster import retention
from rollbook.core.cluster import run as barrier
from rollbook.core.cluster.answers import Guard
from rollbook.core.cluster.run import Checkpoint, Run, digest_of
from rollbook.core.errors import ApiError
from rollbook.protocol.control import restoring
from rollbook.protocol.view import Reading
from rollbook.server.control_api import checkpoints as api
from rollbook.server.control_api import forms


class View:
    def __init__(self, run):
        self.run, self.kept = run, {}

    async def update(self, decide, name=None, last=None, *, timeline=None):
        barrier.require_timeline(self.run.timeline, timeline)
        if change := decide(self.run, self.kept.get(name)):
            self.kept.pop(change.deleted, None)
            self.kept |= {change.decided.name: change.decided} if change.decided else {}
            kept = digest_of(self.kept.values())
            self.run = replace(change.run or self.run, serial=self.run.serial + 1, kept=kept)
        return Reading(self.run, self.kept.get(name), {}, None)

    async def read(self, name=None, *, timeline=None):
        return await self.update(lambda *_: None, name, timeline=timeline)

    async def checkpoints(self):
        return retention.in_order(self.kept.values())


class Cluster:
    """It stands in for its one worker too. With a setting, it reaches that archive through a mount."""

    def __init__(self, world, archive=None):
        self.world, self.name = world, f"cluster{next(world.numbers)}"
        self.view = View(Run(self.name, ("h0",), 0, way=()))
        self.skew, self.target = world.random.choice((-86400, 0, 86400)), archive
        self.archive = archive and str(world.folder / f"mount-of-{self.name}")
        self.process = SimpleNamespace(view=self.view, host="h0", random=world.random)
        self.process.new_id, self.process.unix_time = lambda: f"id{next(world.numbers)}", self.clock
        self.mount()
        self.restart()

    def clock(self):
        self.world.now += 10 + next(self.world.numbers) / 1031
        return self.world.now + self.skew

    async def enrolled(self):
        return SimpleNamespace(ledger=SimpleNamespace(shards=()))

    @property
    def is_cut_off(self):
        return bool(self.archive) and not Path(self.archive).is_symlink()

    def mount(self):
        if self.is_cut_off:
            Path(self.archive).symlink_to(self.target)

    def cut_off(self):
        Path(self.archive).unlink(missing_ok=True)

    def restart(self):
        run = replace(self.view.run, serial=self.view.run.serial + 1)
        self.view.run = barrier.stamped(run, run.serial, next(self.world.numbers))

    def copied(self):
        """Gives the function that puts its directories back to now."""
        run, kept = self.view.run, copy(self.view.kept)

        def put_back():
            self.view.run, self.view.kept = run, kept
            self.restart()

        return put_back

    async def look(self):
        """As a new cluster does before it serves."""
        self.view.run = replace(self.view.run, unchecked=("h0",))
        await setting._look(self, self.archive)

    async def commit(self, name):
        def commit(run, _):
            attempt = Checkpoint(name, "rolling", run.epoch, run.timeline, id=self.process.new_id())
            done = replace(attempt, state="committed", committed_at=self.clock())
            return barrier.advance(replace(run, rolling=barrier.Rolling(attempt, 1)), done)

        self.view.run.require_resumed()
        await self.view.update(commit, name)

    async def _ask(self, handler, body, name=None):
        async def given(value, *_):
            return value

        config = SimpleNamespace(archive=self.archive)
        request = SimpleNamespace(worker=self, view=self.view, config=config, checkpoint=name, after=None)
        request.body, request.as_shown = partial(given, body), given
        return await handler(request)

    async def save(self, name, to=None):
        """Returns whether it was confirmed, and not `run_moved`."""
        try:
            await self._ask(api.save, forms.Save(to=to), name)
        except ApiError as error:
            if error.code != "run_moved":
                raise
            return False
        return True

    async def take(self, name, to=None):
        await self.commit(name)
        return await self.save(name, to)

    async def save_in_background(self, name):
        await Archivist(self).save_here(self.view.kept[name], self.archive, trusting=True)

    async def load(self, name, source=None):
        await self._ask(api.load, forms.Load(source=source), name)

    async def restore(self, name):
        body = forms.Restore(timeline=self.view.run.timeline, request_id=self.process.new_id())
        await self._ask(api.restore, body, name)

    async def resume(self, source=None, prefix="", *, fresh=False):
        """The name of the checkpoint, "fresh", or None if there is no point to resume."""
        asked = {"timeline": self.view.run.timeline, "request_id": self.process.new_id(), "take_over": True}
        try:
            done = await self._ask(
                api.resume, forms.Resume(source=source, prefix=prefix, fresh=fresh, **asked)
            )
        except ApiError as error:
            if error.code != "no_resume_point":
                raise
            return None
        return done["checkpoint"]["name"] if done["checkpoint"] else "fresh"

    async def pin(self, prefix, names=None):
        await setting.pin(self, prefix, names, self.view.run.epoch, self.view.run.timeline)

    def late_pin(self, prefix, names):
        """Gives the function that delivers a copy of a request which is sent now."""
        run = self.view.run
        return partial(
            setting.pin, self, prefix, names, run.epoch, run.timeline, Guard("pin", None, run.serial)
        )

    async def delete(self, name):
        await self.view.update(lambda run, _: retention.delete(run, name), name)

    async def thin(self, count=None):
        await thinning._thin_archive(self, Archive(self.archive), count)


class World:
    def __init__(self, folder, seed=0):
        self.folder, self.random, self.numbers, self.now = folder, Random(seed), count(1), 1.8e9
        self.location = self.new_archive()
        self.archive = Archive(self.location)

    def new_archive(self):
        (folder := self.folder / f"archive{next(self.numbers)}").mkdir(parents=True)
        return str(folder)

    async def job(self, location=None):
        """A new cluster with an `archive` setting."""
        await (cluster := Cluster(self, location or self.location)).look()
        return cluster

    def outsider(self):
        return Cluster(self)

    async def next_would_take(self, prefix="", location=None):
        """It writes nothing."""
        found = (await ArchiveSaves(self.outsider(), location or self.location).newest(prefix)).newest
        return found and found.name

    async def names(self):
        return set(await self.archive.names())


@pytest.fixture
def on_paper(monkeypatch):
    """It leaves out only what needs shards or other processes."""

    async def load(loader, name, location, *_, **__):
        manifest, view = await Archive(location).manifest(name), loader._view
        await loader.take_pins(Archive(location))
        if name not in view.kept:
            await view.update(lambda run, _: retention.begin_load(run, manifest.loaded))
            begun = retention.load_under_way(view.run, manifest.loaded)
            await view.update(lambda run, _: retention.note_load(run, replace(begun, seals=())), name)
        return view.kept[name]

    async def nothing(*_):
        return None

    monkeypatch.setattr(Loader, "load", load)
    monkeypatch.setattr(restoring, "make_known", nothing)
    monkeypatch.setattr("rollbook.protocol.control.resuming.inspect", nothing)
    monkeypatch.setattr(setting, "_SLOW_LOOK_S", 3600)
    monkeypatch.setattr(stores.os, "fsync", lambda _: None)


@pytest.fixture
def world(on_paper, tmp_path):
    return World(tmp_path)
