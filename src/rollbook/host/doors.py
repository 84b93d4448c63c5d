"""What a host checks before it opens any port."""

import shlex
from pathlib import Path
from urllib.parse import urlsplit

from rollbook.config import Config, ConfigError, is_loopback, public_url, tls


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
    else:
        from rollbook.host.certificates import problem_with  # Slow to import.

        if problem := problem_with(config):
            raise ConfigError(f"{problem}. {advice}")
    if config.https is None and not config.on_loopback:
        raise ConfigError(
            f"{path} does not say whether keys and replies are encrypted. Put `https = true` on its first "
            "line, and have agents trust the CA. If they still use http:// URLs, put `https = false`."
        )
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
