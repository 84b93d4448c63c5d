"""Vetting a file's model servers, the first time that a host starts with them.

A restart asks none. The ledger needs that host's copies back whatever the servers do, and a request may since
have put others in their place.
"""

import asyncio
from contextlib import suppress
from pathlib import Path

from rollbook.config import Config, ConfigError
from rollbook.core.cluster.engines import digest

_VETTED = "model-servers"


def require_right_samples(config: Config, directory: Path) -> None:
    """`directory` is the host's. A server that does not answer passes."""
    note = directory / _VETTED
    if note.exists() and note.read_bytes() == _name(config):
        return
    from rollbook.engines.rendering import load_format  # Slow to import.
    from rollbook.engines.vetting import objection

    engine = config.engine
    format = load_format(engine.tokenizer, engine.renderer) if engine.tokenizer else None
    if why := asyncio.run(objection(config.upstreams, engine, format)):
        raise ConfigError(why)
    note_vetted(config, directory)


def note_vetted(config: Config, directory: Path) -> None:
    # A full disk must not keep a host down, and without the note it only asks again.
    with suppress(OSError):
        directory.mkdir(0o700, parents=True, exist_ok=True)
        (directory / _VETTED).write_bytes(_name(config))


def _name(config: Config) -> bytes:
    return digest([*config.upstreams, config.engine.tokenizer or ""]).hex().encode()
