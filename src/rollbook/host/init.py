"""Writing a new cluster's file, and its certificates."""

import secrets
import shlex
from pathlib import Path
from typing import Any

import msgspec

from rollbook.config import Config, ConfigError, in_words, load, tls
from rollbook.host import certificates
from rollbook.system import paths
from rollbook.system.durable import write_private


def initialize(path: Path, settings: dict[str, Any]) -> str:
    """Writes a new cluster's file, or keeps the one there, and then its certificates. Says what it did."""
    if paths.exists(path) and settings:
        raise ConfigError(f"{path} exists. Edit it, and run this with only --config to match certificates.")
    folder = {"certificates": f"{path.stem}-tls"}
    try:
        if not paths.exists(path):
            text = msgspec.toml.encode(_new_config(settings | folder))
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            write_private(path, text)
        elif not (found := load(path)).certificates:
            # With no certificates it has never run off loopback, so no agent expects plain HTTP of it.
            https = {"https": True} if found.https is None and not found.on_loopback else {}
            # The first line is outside every table, and spares the comments.
            text = msgspec.toml.encode(folder | https) + path.read_text(encoding="utf-8-sig").encode()
            write_private(path.resolve(), text)
        config = load(path)
        issued = certificates.issue(config)
    except OSError as error:
        raise ConfigError(f"Cannot write {error.filename}: {error.strerror}.") from error
    assert config.certificates
    where = Path(config.certificates)
    said = (
        f"{'Wrote a' if issued else 'Kept the'} certificate for {', '.join(config.certified_names())}.\n"
        f"Copy {path} and {where} to every host, side by side, keeping their modes (`scp -rp`). Then run:\n"
        f"  rollbook node --config {shlex.quote(str(path))}\n"
        f"Keep {certificates.ca_key_path(where)} here: it signs the certificate when hosts change."
    )
    if ca := tls.https_ca(config):
        said += (
            f"\nWorkers serve HTTPS, so have agents trust {ca}, with SSL_CERT_FILE or NODE_EXTRA_CA_CERTS."
        )
    return said


def _new_config(settings: dict[str, Any]) -> Config:
    if not settings.get("hosts") or not (settings.get("upstreams") or settings.get("models")):
        raise ConfigError("A new cluster needs at least one --host and one --upstream, or --models.")
    try:
        config = msgspec.convert({"token": secrets.token_hex(24)} | settings, Config)
    except msgspec.ValidationError as error:
        raise ConfigError(f"{in_words(error)}.") from error
    if config.too_many_shards:
        raise ConfigError(config.too_many_shards)
    for address in config.addresses():  # Before anything is written.
        certificates.name_for(address)
    return msgspec.structs.replace(config, https=settings.get("https", not config.on_loopback))
