"""TLS contexts from a folder of certificates, laid out as `rollbook init` writes it."""

import ssl
from functools import cache
from pathlib import Path

from rollbook.config import Config, ConfigError
from rollbook.system import paths

CA, CERTIFICATE, KEY = "ca.pem", "cert.pem", "key.pem"


@cache
def connecting(folder: str) -> ssl.SSLContext:
    """Shows the folder's certificate, and trusts only its CA."""
    return _context(ssl.PROTOCOL_TLS_CLIENT, Path(folder), verify=True)


@cache
def accepting(folder: str, *, mutual: bool) -> ssl.SSLContext:
    context = _context(ssl.PROTOCOL_TLS_SERVER, Path(folder), verify=mutual)
    context.num_tickets = 0  # They would lie unread at a waiting client, and turn its close into a reset.
    context.options |= ssl.OP_NO_RENEGOTIATION
    return context


def for_etcd(config: Config) -> ssl.SSLContext | None:
    folder = config.etcd_certificates or config.certificates
    return connecting(folder) if folder else None


def for_agents(config: Config) -> ssl.SSLContext | None:
    return accepting(config.https_folder, mutual=False) if config.https_folder else None


def https_ca(config: Config) -> str | None:
    """What clients must trust. A certificate of the user's own may need only the system's CAs."""
    if config.https_folder and paths.exists(ca := Path(config.https_folder, CA)):
        return str(ca)
    return None


def _context(side: int, folder: Path, *, verify: bool) -> ssl.SSLContext:
    context = ssl.SSLContext(side)
    try:
        context.load_cert_chain(folder / CERTIFICATE, folder / KEY, password="")
        if verify:
            context.load_verify_locations(folder / CA)
            context.verify_mode = ssl.CERT_REQUIRED
    except OSError as error:
        wanted = f"{CA}, {CERTIFICATE} and {KEY}" if verify else f"{CERTIFICATE} and {KEY}"
        raise ConfigError(f"{folder} must hold {wanted}, with no passphrase: {error.strerror}.") from error
    return context
