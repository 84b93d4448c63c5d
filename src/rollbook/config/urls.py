"""The URLs and addresses that the configuration holds: their forms, and what may be shown of them."""

import os
import re
from collections.abc import Iterable
from ipaddress import ip_address
from os.path import expanduser
from urllib.parse import urlsplit

S3_URL = re.compile(r"s3://([A-Za-z0-9._-]+)(?:/([^?#\x00-\x1f]*))?")
_SEPARATOR = re.compile(r"[,;\s]+(?![^/]*@)")
"""Between two URLs, and not inside a password."""


def is_http(url: str) -> bool:
    try:
        parts = urlsplit(url)
        return parts.scheme in ("http", "https") and bool(parts.hostname) and parts.port != 0
    except ValueError:
        return False


def model_servers(typed: Iterable[str]) -> list[str]:
    """The base URLs that these stand for. Each may be a list, lack its `/v1`, or be an endpoint's URL."""
    return [_base_url(url) for listed in typed for url in _SEPARATOR.split(listed.strip().rstrip(","))]


def _base_url(url: str) -> str:
    if not is_http(url) or "?" in url or "#" in url:
        return url
    root, path = re.split(r"(?<![:/])(?=/)|\Z", url, maxsplit=1)
    path = re.sub(r"(?i)/v1(/(chat/)?completions|/models|/responses|/messages)?\Z", "/v1", path.rstrip("/"))
    return root + (path or "/v1")


def http_url(endpoint: tuple[str, int], *, tls: bool = False) -> str:
    address, port = endpoint
    scheme = "https" if tls else "http"
    return f"{scheme}://[{address}]:{port}" if ":" in address else f"{scheme}://{address}:{port}"


def archive_location(given: str | os.PathLike[str]) -> str:
    """As a worker must be told it, since its current directory is another."""
    text = os.fspath(given)
    return os.path.abspath(expanduser(text)) if text and "://" not in text else text


def public_url(url: str) -> str:
    """Without the user, password and query that it may hold."""
    scheme, separator, rest = url.partition("://")
    shown = scheme + separator + rest.rpartition("@")[2] if separator else url.rpartition("@")[2]
    return shown.partition("?")[0].partition("#")[0]


def is_loopback(address: str) -> bool:
    """A name is not looked up, since it may resolve differently on each host."""
    try:
        return ip_address(address).is_loopback
    except ValueError:
        return address == "localhost"


def require_urls(key: str, urls: list[str]) -> None:
    for url in urls:
        if not is_http(url):
            raise ValueError(f"{public_url(url)!r} in `{key}` is not an http:// or https:// URL")
        if "?" in url or "#" in url:
            why = "has a query or a fragment, which no server would be sent. Give a key as `api_key`"
            raise ValueError(f"The URL {public_url(re.split('[?#]', url)[0])!r} in `{key}` {why}")
