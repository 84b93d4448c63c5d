"""The cluster's token opens everything. A rollout's key opens only that rollout's model calls."""

import hmac
from collections.abc import Mapping

from aiohttp import web

from rollbook.core.errors import ApiError
from rollbook.text import utf8


def rollout_key(token: str, rollout: str) -> str:
    return hmac.digest(utf8(token), utf8(rollout), "sha256").hex()


def require_token(request: web.BaseRequest, token: str) -> None:
    if not _presents(request.headers, token):
        raise ApiError(401, "unauthorized", "Send the cluster's token as `Authorization: Bearer TOKEN`.")


def require_rollout_key(headers: Mapping[str, str], token: str, rollout: str) -> None:
    if not _presents(headers, token) and not _presents(headers, rollout_key(token, rollout)):
        raise ApiError(
            401,
            "invalid_api_key",
            "The API key must be this rollout's key or the cluster's token, "
            "sent as `Authorization: Bearer KEY` or `x-api-key: KEY`.",
        )


def _presents(headers: Mapping[str, str], secret: str) -> bool:
    scheme, _, bearer = headers.get("authorization", "").partition(" ")
    offers = (bearer if scheme.lower() == "bearer" else "", headers.get("x-api-key", ""))
    return any(offer and hmac.compare_digest(utf8(offer.strip()), utf8(secret)) for offer in offers)
