"""Reaching into whichever rollbook is on the path. Things are found by name, so they may move."""

import importlib
import re
import time
from functools import cache
from pathlib import Path

import rollbook

RULES = {"shedding": ["Shedding"], "handovers": ["Levelling", "Starvation"]}
"""The classes whose `run` applies each rule for moving load."""


@cache
def _sources():
    root = Path(rollbook.__file__).parent
    paths = (
        path
        for layer in ("server", "adapters", "protocol", "engines")
        for path in (root / layer).rglob("*.py")
    )
    return {".".join(path.relative_to(root.parent).with_suffix("").parts): path.read_text() for path in paths}


def home_of(name, within=""):
    """The module that defines that class or function."""
    defines = re.compile(rf"\n(class|def|async def) {name}\b").search
    found = [
        module
        for module, source in _sources().items()
        if within in module and name in source and defines(source)
    ]
    if len(found) != 1:
        raise LookupError(
            f"The benchmarks need one definition of {name}, and these modules have one: {found}"
        )
    return importlib.import_module(found[0])


def named(name):
    return getattr(home_of(name), name)


def set_shards(shards):
    """So that a few hosts have as many copies each, or as many shards to ask, as those of a large cluster."""
    start = (keeper := named("Keeper")).__init__
    keeper.__init__ = lambda self, *given: start(self, *given[:5], shards=shards)


def turn_off(rule):
    async def never(self):
        pass

    for name in RULES[rule]:
        named(name).run = never


def renamed(owner, name, earlier):
    """An attribute that an older checkout has under its `earlier` name."""
    return getattr(owner, name if hasattr(owner, name) else earlier)


def offload_until(moment):
    """Until then, keepers take every rollout for idle."""
    idleness = named("Idleness")
    usual = idleness.look

    def look(self):
        found = usual(self)
        return ([*self._log.book.rollouts], []) if time.time() < moment - 1 else found

    idleness.look = look
