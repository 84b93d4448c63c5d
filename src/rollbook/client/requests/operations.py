"""The cluster's weights, model servers, hosts and health."""

from collections.abc import Callable, Iterable
from contextlib import aclosing
from typing import Any

from rollbook.client.follow import query
from rollbook.client.hosts import Hosts
from rollbook.client.records import (
    Engines,
    Status,
    WeightVersion,
)
from rollbook.client.requests.base import (
    Requests,
    not_none,
    segment,
    with_id,
)
from rollbook.client.transport import parse
from rollbook.client.verification import Verification
from rollbook.client.versions import ordered

_UNDOES = {"add": "drain", "release": "quarantine"}


class Operations(Requests):
    async def set_weights(
        self,
        version: str | int,
        *,
        model: str | None = None,
        served_as: str | None = None,
        request_id: str | None = None,
    ) -> str | None:
        """Label the calls admitted from now on, unless their engine names a version. Returns the model's.

        `model` is a table's name, by default the only trained one. `served_as` is the name to ask its servers
        for from now on, such as this step's adapter.
        """
        body = {"version": version, **not_none(model=model, served_as=served_as)}
        answer = await self._set(f"weights {model}", "POST", "/v1/weights", body, request_id)
        return ordered(parse(WeightVersion, answer).version)

    async def engines(self, *, model: str | None = None) -> Engines:
        """A model's servers, by default the only trained one's, and the health of each."""
        _, answer = await self._transport.request("GET", "/v1/engines" + query(model=model))
        return parse(Engines, answer)

    async def set_engines(
        self, upstreams: str | Iterable[str], *, model: str | None = None, request_id: str | None = None
    ) -> Engines:
        """Send new calls to exactly these model servers. Generations under way on the others finish."""
        urls = [upstreams] if isinstance(upstreams, str) else list(upstreams)
        body = {"upstreams": urls, **not_none(model=model)}
        return parse(Engines, await self._set(f"engines {model}", "PUT", "/v1/engines", body, request_id))

    async def _set(
        self, subject: str, method: str, path: str, body: dict[str, Any], id: str | None = None
    ) -> Any:
        """Changes a setting. Once another change has come between, an equal one is no longer a repeat."""
        with self._sending(subject, f"{method} {path}", await self._own(body), id) as request:
            self._unanswered.forget(subject)
            return (await self._transport.request(method, path, with_id(request)))[1]

    async def status(self) -> Status:
        _, answer = await self._transport.request("GET", "/v1/status")
        status = parse(Status, answer)
        if status.control == "ok":  # Otherwise that worker may have missed a restore.
            self._timeline.first_seen(status.timeline)
        return status

    async def verify(
        self, *, mib_s: float | None = None, progress: Callable[[Verification], object] | None = None
    ) -> Verification:
        """Check every copy and checkpoint, and repair from peers. `progress` gets the report so far."""
        findings: list[Any] = []
        body = await self._own(not_none(mib_s=mib_s))
        async with aclosing(self._transport.stream("/v1/verify", body)) as batches:
            async for batch in batches:
                for step in batch:
                    findings = findings + step["findings"]
                    report = parse(Verification, step | {"findings": findings})
                    if progress:
                        progress(report)
        return report

    async def hosts(self) -> Hosts:
        _, answer = await self._transport.request("GET", "/v1/hosts")
        return parse(Hosts, answer)

    async def add_host(
        self,
        name: str,
        *,
        address: str | None = None,
        port: int | None = None,
        rack: str | None = None,
        replaces: str | None = None,
    ) -> Hosts:
        """Make it a member, end its drain or change its rack. It gets its share once its node runs.

        The host that it `replaces` can then be drained without `fewer_copies`.
        """
        return await self._change_host(
            name, "add", not_none(address=address, port=port, rack=rack, replaces=replaces)
        )

    async def drain_host(self, name: str, *, fewer_copies: bool = False) -> Hosts:
        """Start moving its copies and its etcd member to other hosts. `hosts` shows the progress.

        `fewer_copies` accepts that under three hosts stay active.
        """
        return await self._change_host(name, "drain", {"fewer_copies": True} if fewer_copies else {})

    async def quarantine_host(self, name: str) -> Hosts:
        """Keep its workers out and move its leads, until `release_host`. Its open calls get a 503."""
        return await self._change_host(name, "quarantine", {})

    async def release_host(self, name: str) -> Hosts:
        """End any quarantine there, and forget the earlier ones."""
        return await self._change_host(name, "release", {})

    async def remove_host(self, name: str) -> Hosts:
        """Forget a host that is drained and stopped."""
        return await self._change_host(name, "remove", {})

    async def _change_host(self, name: str, verb: str, body: dict[str, Any]) -> Hosts:
        host = f"/v1/hosts/{segment(name, 'host name')}"
        subject = f"{host} {_UNDOES.get(verb, verb)}"
        return parse(Hosts, await self._set(subject, "POST", f"{host}/{verb}", body))
