"""The blocking client and the async one."""

import os
from collections.abc import Iterable

import httpx2

from rollbook.agent.transport import Transport

Workers = str | Iterable[str] | None
Ca = str | os.PathLike[str] | None


class HttpClient(httpx2.Client):
    def __init__(self, workers: Workers = None, *, ca: Ca = None) -> None:
        """For `OpenAI(http_client=...)` and `Anthropic(http_client=...)`.

        `workers` are URLs to try if the rollout's own is dead before it has named the others. `ca` is the
        file of the CA that signed https:// workers. They default to ROLLBOOK_URL and ROLLBOOK_CA.
        If ROLLOUT_FILE is set, every request goes to the rollout that this file names at the time.
        """
        super().__init__(transport=Transport(workers, ca))


class AsyncHttpClient(httpx2.AsyncClient):
    def __init__(self, workers: Workers = None, *, ca: Ca = None) -> None:
        """`HttpClient`, for `AsyncOpenAI` and `AsyncAnthropic`."""
        super().__init__(transport=Transport(workers, ca))
