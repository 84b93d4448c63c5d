"""Vetting a file's model servers, the first time that a host starts with them.

A restart asks none. The ledger needs that host's copies back whatever the servers do, and a request may since
have put others in their place.
"""

import asyncio
from contextlib import suppress
from pathlib import Path

from rollbook.config import Config, ConfigError
from rollbook.core.cluster.engines import digest
from rollbook.system import paths
from rollbook.system.durable import write_private

_VETTED = "model-servers"


def require_right_samples(config: Config, directory: Path) -> None:
    """`directory` is the host's. A server that does not answer passes."""
    if is_unvetted(config, directory):
        vet(config)
        note_vetted(config, directory)


def is_unvetted(config: Config, directory: Path) -> bool:
    note = directory / _VETTED
    return not (paths.exists(note) and note.read_bytes() == _name(config))


def vet(config: Config, *, ask: bool = True) -> None:
    """Without `ask`, only each model's tokenizer is tried."""
    from rollbook.engines.rendering.loading import load_format  # Slow to import.
    from rollbook.engines.vetting import objection

    for name, table in config.tables().items():
        format = load_format(table.tokenizer, table.renderer) if table.tokenizer else None
        if why := asyncio.run(objection(table.upstreams if ask else (), table, format)):
            raise ConfigError(f"[models.{name}]: {why}" if config.models else why)


def note_vetted(config: Config, directory: Path) -> None:
    # A full disk must not keep a host down, and without the note it only asks again.
    with suppress(OSError):
        directory.mkdir(0o700, parents=True, exist_ok=True)
        write_private(directory / _VETTED, _name(config))


def _name(config: Config) -> bytes:
    tables = config.tables().values()
    return b" ".join(digest([*each.upstreams, each.tokenizer or ""]).hex().encode() for each in tables)
