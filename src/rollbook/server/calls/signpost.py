"""What a quarantined worker tells an agent, which may know no other worker: a redirect to a sound one.

The agent then has its own connection to a worker of the roster, so its call is like any other there.
journal/quarantine.md has the alternatives, and what real clients do with a redirect.
"""

import math
import re
import zlib
from collections.abc import Mapping

from rollbook.config import Config
from rollbook.core.cluster import quarantine
from rollbook.core.cluster.placement import worker_name
from rollbook.core.cluster.run import Run
from rollbook.core.errors import ApiError
from rollbook.protocol.process import Process
from rollbook.protocol.workers.session import Quarantined
from rollbook.server import auth
from rollbook.server.calls import receipts

_LONGEST_RETRY_AFTER_S = 59
"""Some SDKs ignore a longer one."""
_FOLLOWERS = re.compile(r"litellm/|codex|opencode/|aiohttp/|python-requests/|^node$|^undici$")
"""The user agents, beside the official SDKs, that follow a redirect unless they are told not to. Others, such
as httpx and urllib, would take it for a final error, where a 503 has them try again."""
_FORWARDED = ("forwarded", "via", "x-forwarded-for", "x-forwarded-proto")


class Redirect(ApiError):
    def __init__(self, refusal: ApiError, location: str) -> None:
        super().__init__(307, refusal.code, refusal.message)
        self.location, self.retry_after_s = location, refusal.retry_after_s


def worker_urls(config: Config, run: Run) -> dict[str, str]:
    """By name, well or not."""
    sites = config.sites() | run.sites
    return {
        worker_name(host, index): url
        for host in run.hosts or sites
        if host in sites
        for index, url in enumerate(config.worker_urls(host, sites[host]))
    }


class Signpost:
    def __init__(self, config: Config, process: Process, own_url: str) -> None:
        self._config, self._process, self._own_url = config, process, own_url.lower()
        self._listed: Run | None = None
        self._sound: list[str] = []

    def answer(self, headers: Mapping[str, str], target: str, rollout: str) -> ApiError | None:
        """For a request that has shown its key. None unless it came to a quarantined worker's own address.

        Behind a name or a proxy, the next try may reach another worker, whose address may mean nothing there.
        """
        run = self._process.view.run
        if not run.quarantined or not (case := run.keeps_out(self._process.name)):
            return None
        if not self._own_url.endswith(f"//{headers.get('host', '').lower()}"):
            return None
        refusal, retry = Quarantined(case), headers.get("x-stainless-retry-count", "")
        if retry and case.steady_s:  # Two retries then span a first quarantine, if it follows no redirect.
            refusal.retry_after_s = min(math.ceil(2 * case.steady_s), _LONGEST_RETRY_AFTER_S)
        if not _needs_redirect(headers) or not (sound := self._sound_workers(run)):
            return refusal
        # A rollout keeps to one worker, but a retry goes to the next, since that one may just have died.
        step = int(retry[-1]) if retry[-1:].isdecimal() else 0
        url = sound[(zlib.crc32(rollout.encode()) + step) % len(sound)]
        return Redirect(refusal, url + auth.with_pass(headers, target, self._config.token, rollout))

    def _sound_workers(self, run: Run) -> list[str]:
        if run is not self._listed:
            serving = set(quarantine.serving(run))
            self._sound = [url for name, url in worker_urls(self._config, run).items() if name in serving]
            self._listed = run
        return self._sound


def _needs_redirect(headers: Mapping[str, str]) -> bool:
    """A client that gives receipts knows the other workers, and does better to stay with one."""
    follows = "x-stainless-lang" in headers or _FOLLOWERS.search(headers.get("user-agent", ""))
    return bool(follows) and receipts.HEADER not in headers and not _may_be_proxied(headers)


def _may_be_proxied(headers: Mapping[str, str]) -> bool:
    """A redirect would take the agent and its key around the proxy, and around any TLS that ends there.

    By default nginx names the worker in `Host`, and its only trace is `Connection: close`.
    """
    return headers.get("connection") == "close" or any(name in headers for name in _FORWARDED)
