"""The requests that stop vLLM or SGLang for new weights, name those weights, and let it go on."""

import asyncio
from base64 import b64encode
from collections.abc import Awaitable, Callable
from typing import Any

import aiohttp

from rollbook.client import RollbookError

TIMEOUT_S = 300.0


class ModelServers:
    def __init__(self, roots: list[str], key: str | None, check_claim: Callable[[], Awaitable[None]]) -> None:
        """`check_claim` raises if another job has the servers now. It is asked before each step."""
        self._roots, self._key, self._check_claim = roots, key, check_claim
        self._sglang: set[str] = set()

    async def pause(self, *, abort: bool) -> None:
        """With `abort`, the workers later ask for the rest of each reply. Otherwise the servers keep it."""

        async def pause(root: str) -> None:
            if await self._post(
                root, "/pause_generation", {"mode": "abort" if abort else "retract"}, maybe=True
            ):
                self._sglang.add(root)
            else:
                await self._post(root, f"/pause?mode={'abort' if abort else 'keep'}", {})

        await self._each(pause)
        await self._check_claim()  # A pause may take minutes, and the caller loads its weights next.

    async def resume(self, version: str) -> None:
        """None goes on until all have the version."""
        named = {"new_version": version, "abort_all_requests": False}
        await self._each(lambda root: self._post(root, "/update_weight_version", named))
        await self._each(
            lambda root: self._post(root, "/continue_generation" if root in self._sglang else "/resume", {})
        )

    async def _each(self, ask: Callable[[str], Awaitable[object]]) -> None:
        await self._check_claim()
        for answer in await asyncio.gather(*map(ask, self._roots), return_exceptions=True):
            if isinstance(answer, BaseException):
                raise answer

    async def _post(self, root: str, path: str, body: dict[str, Any], *, maybe: bool = False) -> bool:
        """With `maybe`, False says that the server has no such route."""
        status, text, challenge = await _ask(root + path, body, self._key and f"Bearer {self._key}")
        if status == 401 and self._key and challenge.lower().startswith("basic"):
            login = b64encode(self._key.encode()).decode()
            status, text, _ = await _ask(root + path, body, f"Basic {login}")
        if status == 200 or (maybe and status == 404):
            return status == 200
        advice = {
            401: " Give the servers' `key`, which is USER:PASSWORD for those that take a login.",
            403: " Give the servers' `key`.",
            404: " vLLM has this route only with VLLM_SERVER_DEV_MODE=1, and a router may not pass it on.",
        }
        raise RollbookError(f"{root}{path} answered {status}: {text[:200]}.{advice.get(status, '')}")


async def _ask(url: str, body: dict[str, Any], authorization: str | None) -> tuple[int, str, str]:
    """Returns the answer's status, its text and its `WWW-Authenticate` header."""
    headers = {"Authorization": authorization} if authorization else {}
    limit = aiohttp.ClientTimeout(TIMEOUT_S)
    try:
        async with aiohttp.request(
            "POST", url, json=body, headers=headers, timeout=limit, allow_redirects=False
        ) as answer:
            text = await answer.text(errors="replace")
            return answer.status, text, answer.headers.get("WWW-Authenticate", "")
    except (aiohttp.ClientError, TimeoutError) as error:
        raise RollbookError(f"{url} gave no answer: {error!r}") from error
