"""`rollbook init`, and what a host checks before it opens any port."""

import secrets
import shlex
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import msgspec

from rollbook import tls
from rollbook.config import Config, ConfigError, is_loopback, load, public_url
from rollbook.host import certificates
from rollbook.host.machine import write_private


def initialize(path: Path, settings: dict[str, Any]) -> str:
    """Writes a new cluster's file, or keeps the one there, and then its certificates. Says what it did."""
    if path.exists() and settings:
        raise ConfigError(f"{path} exists. Edit it, and run this with only --config to match certificates.")
    folder = {"certificates": f"{path.stem}-tls"}
    try:
        if not path.exists():
            text = msgspec.toml.encode(_new_config(settings | folder))
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            write_private(path, text)
        elif not load(path).certificates:  # The first line is outside every table, and spares the comments.
            text = msgspec.toml.encode(folder) + path.read_text(encoding="utf-8-sig").encode()
            write_private(path.resolve(), text)
        config = load(path)
        issued = certificates.issue(config)
    except OSError as error:
        raise ConfigError(f"Cannot write {error.filename}: {error.strerror}.") from error
    assert config.certificates
    where = Path(config.certificates)
    return (
        f"{'Wrote a' if issued else 'Kept the'} certificate for {', '.join(config.addresses())}.\n"
        f"Copy {path} and {where} to every host, side by side, keeping their modes (`scp -rp`). Then run:\n"
        f"  rollbook node --config {shlex.quote(str(path))}\n"
        f"Keep {certificates.ca_key_path(where)} here: it signs the certificate when hosts change."
    )


def _new_config(settings: dict[str, Any]) -> Config:
    if not settings.get("hosts") or not settings.get("upstreams"):
        raise ConfigError("A new cluster needs at least one --host and one --upstream.")
    try:
        config = msgspec.convert({"token": secrets.token_hex(24)} | settings, Config)
    except msgspec.ValidationError as error:
        raise ConfigError(f"{error}.") from error
    for address in config.addresses():  # Before anything is written.
        certificates.name_for(address)
    return config


def require_closed(config: Config, path: Path) -> None:
    """Raises unless everything between the hosts will be shut to whoever lacks the cluster's files."""
    command = f"`rollbook init --config {shlex.quote(str(path))}`"
    advice = f"Run {command} on one machine, and copy what it names to every host."
    if not config.certificates:
        if not config.on_loopback:
            raise ConfigError(f"Hosts on real addresses need certificates, and {path} names none. {advice}")
        if config.https and not config.https_folder:
            raise ConfigError(f"`https = true` needs certificates, and {path} names none. {advice}")
        if config.etcd_members():
            raise ConfigError(f"With no certificates, etcd would be open to every local process. {advice}")
    elif problem := certificates.problem_with(config):
        raise ConfigError(f"{problem}. {advice}")
    for url in config.etcd:
        if urlsplit(url).scheme == "http" and not is_loopback(urlsplit(url).hostname or ""):
            raise ConfigError(
                f"etcd at {public_url(url)} would be reached unencrypted. Give its https:// URL and "
                "`etcd_certificates`, or leave out `etcd` to have rollbook run one."
            )
    _require_private(path)
    for folder in filter(None, (config.certificates, config.etcd_certificates)):
        tls.connecting(folder)
        _require_private(Path(folder, tls.KEY))
    if config.https_folder:
        tls.for_agents(config)
        _require_private(Path(config.https_folder, tls.KEY))


def _require_private(path: Path) -> None:
    """A group may share it, as Kubernetes arranges for a mounted secret."""
    if path.stat().st_mode & 0o006 and all(up.stat().st_mode & 0o001 for up in path.resolve().parents):
        quoted = shlex.quote(str(path))
        raise ConfigError(f"{path} holds a secret, and is open to every user. Run `chmod 600 {quoted}`.")
