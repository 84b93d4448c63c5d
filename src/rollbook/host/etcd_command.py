"""The command line and environment of an etcd member."""

import platform
import re
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

from rollbook.config import Config, http_url, tls

TUNING = [
    "--heartbeat-interval=30",
    "--election-timeout=300",  # Each member draws its own timeout, from this to twice this.
    "--pre-vote=true",
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=5m",
    "--quota-backend-bytes=8589934592",  # A store that an earlier release filled to 2 GiB must still start.
    "--snapshot-count=10000",
    "--max-wals=2",  # Of 64 MB each. It drops none that its latest snapshot needs, however many those are.
    "--max-txn-ops=4096",
    "--max-request-bytes=8388608",
    # This check wants five seconds of calm before each change. Ours commit only with the others' quorum.
    "--strict-reconfig-check=false",
    "--logger=zap",
    "--log-level=error",
    "--log-outputs=stderr",
]


Version = tuple[int, int, int]


def version_in(said: str) -> Version | None:
    """From the output of `etcd --version`, or a server's answer to `/version`."""
    found = re.search(r'(?:etcd Version: |"etcdserver": ?")(\d+)\.(\d+)\.(\d+)', said)
    return (int(found[1]), int(found[2]), int(found[3])) if found else None


def version_of(program: str) -> Version:
    """Ask before each start, since the program may be upgraded under a running host."""
    done = subprocess.run([program, "--version"], capture_output=True, env=environment())
    said = (done.stdout + done.stderr).decode(errors="replace")
    if not (version := version_in(said)):
        raise OSError(f"{program} gave no version, but {said[:200]!r}")
    return version


def bootstrap_flags(state: str, cluster: dict[str, str]) -> list[str]:
    members = ",".join(f"{name}={url}" for name, url in cluster.items())
    return [f"--initial-cluster-state={state}", f"--initial-cluster={members}"]


def standing_flags(config: Config, host: str, data: Path, version: Version) -> list[str]:
    def listen(url: str) -> str:
        return http_url((config.listen, urlsplit(url).port or 0), tls=bool(config.certificates))

    client_url, peer_url = config.etcd_urls(host)
    return [
        f"--name={host}",
        f"--data-dir={data}",
        f"--listen-client-urls={listen(client_url)}",
        f"--advertise-client-urls={client_url}",
        f"--listen-peer-urls={listen(peer_url)}",
        f"--initial-advertise-peer-urls={peer_url}",
        *(_mutual_tls(Path(config.certificates), version) if config.certificates else ()),
        *TUNING,
    ]


def _mutual_tls(folder: Path, version: Version) -> list[str]:
    flags = [
        f"cert-file={folder / tls.CERTIFICATE}",
        f"key-file={folder / tls.KEY}",
        f"trusted-ca-file={folder / tls.CA}",
        "client-cert-auth=true",
    ]
    return [
        *(f"--{port}{flag}" for port in ("", "peer-") for flag in flags),
        # A host with several addresses may connect from one that its certificate does not name.
        f"--{'experimental-' if version < (3, 6) else ''}peer-skip-client-san-verification=true",
    ]


def environment() -> dict[str, str]:
    """Leaves out ours, from which etcd would take proxies and settings of its own."""
    return {"ETCD_UNSUPPORTED_ARCH": "arm64"} if platform.machine() == "aarch64" else {}
