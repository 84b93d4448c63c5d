"""The read-only token: a signature by the cluster's token, so every cluster has one and none stores it."""

import hmac
import re

from rollbook.common.text import utf8

_READ_ONLY = re.compile(r"rb-read-[0-9a-f]{64}")


def is_read_only(token: str) -> bool:
    return bool(_READ_ONLY.fullmatch(token))


def read_token(token: str) -> str:
    """No key or peer's proof signs a text like this one, since no rollout's id has a space."""
    if is_read_only(token):
        return token
    return "rb-read-" + hmac.digest(utf8(token), b"read-only token", "sha256").hex()
