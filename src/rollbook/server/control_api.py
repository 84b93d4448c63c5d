"""The routes that the trainer calls."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import aclosing, suppress
from typing import Any

from aiohttp import web
from aiohttp.typedefs import Handler
from msgspec import json

from rollbook.archive.archivist import Archivist
from rollbook.archive.loader import Loader
from rollbook.config import Config
from rollbook.core import limits
from rollbook.core.commands import Declare
from rollbook.core.errors import ApiError
from rollbook.core.request import checked_name
from rollbook.core.retention import Outcome, Target
from rollbook.core.run import Checkpoint
from rollbook.protocol import timing
from rollbook.protocol.coordinator import Coordinator, NotReached, committed, whole
from rollbook.protocol.harvest import Harvest
from rollbook.protocol.inquiry import Inquiry
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.records import Records
from rollbook.protocol.retention import CheckpointDeleter, RolloutDeleter
from rollbook.protocol.status import cluster_status
from rollbook.protocol.verification import Verification
from rollbook.protocol.worker import Worker
from rollbook.server import audit, host_api, intake, metrics, sample_forms
from rollbook.server import control_forms as forms
from rollbook.server.auth import require_token

Route = Callable[["_Request"], Awaitable[Any]]


def add_routes(app: web.Application, worker: Worker, config: Config) -> None:
    checkpoint, rollout = "/v1/checkpoints/{checkpoint}", "/v1/rollouts/{rollout}"
    exporter = metrics.Exporter(worker, config)
    routes: list[tuple[str, str, Route]] = [
        ("POST", f"{checkpoint}/prepare", _Request.prepare),
        ("POST", f"{checkpoint}/commit", _Request.commit),
        ("POST", f"{checkpoint}/abort", _Request.abort),
        ("POST", f"{checkpoint}/restore", _Request.restore),
        ("POST", f"{checkpoint}/save", _Request.save),
        ("POST", f"{checkpoint}/load", _Request.load),
        ("DELETE", checkpoint, _Request.delete_checkpoint),
        ("POST", "/v1/checkpoints/delete", _Request.delete_checkpoints),
        ("DELETE", rollout, _Request.delete_rollout),
        ("POST", "/v1/rollouts/delete", _Request.delete_rollouts),
        ("GET", "/v1/checkpoints", _Request.checkpoints),
        ("GET", checkpoint, _Request.checkpoint),
        ("GET", f"{checkpoint}/calls", _Request.checkpoint_calls),
        ("GET", f"{checkpoint}/rollouts", _Request.checkpoint_rollouts),
        ("GET", f"{checkpoint}/samples", _Request.samples),
        ("GET", "/v1/samples", _Request.samples),
        ("GET", f"{rollout}/samples", _Request.samples),
        ("GET", "/v1/endings", _Request.endings),
        ("GET", "/v1/calls", _Request.calls),
        ("GET", f"{rollout}/calls", _Request.calls),
        ("GET", f"{rollout}/tree", _Request.tree),
        ("GET", "/v1/calls/{call}", _Request.explain),
        ("POST", f"{rollout}/abandon", _Request.abandon),
        ("POST", f"{rollout}/cancel", _Request.cancel),
        ("POST", f"{rollout}/finish", _Request.finish),
        ("POST", f"{rollout}/ack", _Request.ack),
        ("POST", "/v1/weights", _Request.set_weights),
        ("GET", "/v1/weights", _Request.weights),
        ("GET", "/v1/hosts", _Request.hosts),
        ("POST", "/v1/hosts/{host}/add", _Request.add_host),
        ("POST", "/v1/hosts/{host}/drain", _Request.drain_host),
        ("POST", "/v1/hosts/{host}/remove", _Request.remove_host),
        ("POST", "/v1/verify", _Request.verify),
        ("GET", "/v1/status", _Request.status),
        ("GET", "/metrics", lambda _: exporter.response()),
        ("GET", "/v1/openapi.json", _Request.openapi),
        ("*", "/v1/{rest:.*}", _Request.unknown),
    ]
    for method, path, route in routes:
        app.router.add_route(method, path, _handler(route, worker, config))


def _handler(route: Route, worker: Worker, config: Config) -> Handler:
    return guarded(lambda http: route(_Request(http, worker, config)), config)


def guarded(route: Callable[[web.Request], Awaitable[Any]], config: Config) -> Handler:
    """Requires the token, and turns the route's result or error into JSON."""

    async def respond(http: web.Request) -> web.StreamResponse:
        try:
            require_token(http, config.token)
            answer = await audit.logged(http, route(http))
            return answer if isinstance(answer, web.StreamResponse) else _json(200, answer)
        except NotReached as missed:
            return _json(409, missed.checkpoint)
        except ControlUnavailable as error:
            return _error(ApiError(503, "control_unavailable", f"The control store did not answer: {error}"))
        except ApiError as error:
            return _error(error)

    async def handle(http: web.Request) -> web.StreamResponse:
        # A change runs to its end even if the trainer hangs up, so that no commit is left half done.
        return await (asyncio.shield(respond(http)) if http.method in ("POST", "DELETE") else respond(http))

    return handle


def _json(status: int, answer: object) -> web.Response:
    body = json.encode(forms.checkpoint_json(answer) if isinstance(answer, Checkpoint) else answer)
    return web.Response(status=status, body=body, content_type="application/json")


def _error(error: ApiError) -> web.Response:
    headers = {"Retry-After": "1"} if error.status == 503 else {}
    return web.Response(
        status=error.status, body=forms.error_json(error), content_type="application/json", headers=headers
    )


def _distinct(kind: str, names: list[str]) -> list[str]:
    return [checked_name(kind, name) for name in dict.fromkeys(names)]


def _unless_kept(outcome: Outcome) -> Outcome:
    if outcome.reason:
        raise ApiError(503 if outcome.reason == "sending" else 409, outcome.reason, outcome.detail or "")
    return outcome


class _Request:
    def __init__(self, http: web.Request, worker: Worker, config: Config) -> None:
        self._http = http
        self._worker = worker
        self._config = config
        names = {kind: checked_name(kind, name) for kind, name in http.match_info.items() if kind != "rest"}
        self._name = names.get("checkpoint", "")
        self._rollout = names.get("rollout", "")

    async def _body(self, kind: type[forms.B]) -> forms.B:
        return forms.parse(await intake.read(self._http, limits.CONTROL_BODY_BYTES), kind)

    async def _coordinator(self) -> Coordinator:
        return Coordinator(self._worker.process, await self._worker.enrolled())

    async def _records(self) -> Records:
        return Records(await self._worker.enrolled())

    async def _harvest(self) -> Harvest:
        return Harvest(await self._worker.enrolled(), self._worker.process.view)

    async def prepare(self) -> Checkpoint:
        body = await self._body(forms.Prepare)
        return await (await self._coordinator()).prepare(
            self._name, body.drain_s, body.pause_limit_s, body.on_doubt, body.request_id
        )

    async def commit(self) -> Checkpoint:
        body = await self._body(forms.Commit)
        return await (await self._coordinator()).commit(self._name, body.epoch, forms.one_line(body.metadata))

    async def abort(self) -> Checkpoint:
        body = await self._body(forms.Abort)
        return await (await self._coordinator()).abort(self._name, body.epoch)

    async def restore(self) -> dict[str, int]:
        body = await self._body(forms.Restore)
        return {"timeline": await (await self._coordinator()).restore(self._name, body.from_timeline)}

    async def save(self) -> dict[str, Any]:
        location = self._archive("to", (await self._body(forms.Save)).to)
        checkpoint = whole(await self.checkpoint())
        saved = await Archivist(self._worker).save(checkpoint, location)
        sizes = {"archive": location, "bytes": saved.total, "new_bytes": saved.written}
        return forms.checkpoint_json(checkpoint) | sizes

    async def load(self) -> Checkpoint:
        body = await self._body(forms.Load)
        return await Loader(self._worker).load(self._name, self._archive("from", body.source), body.whole)

    def _archive(self, field: str, given: str | None) -> str:
        if (location := self._config.archive if given is None else given) is None:
            message = (
                f"Give `{field}`, a shared directory or s3://BUCKET/PREFIX: the cluster has no `archive`."
            )
            raise ApiError(400, "invalid_request", message)
        return location

    async def _options(self, kind: type[forms.B]) -> forms.B:
        """Many clients cannot give a DELETE a body, and a `dry_run` that went unread would do harm."""
        body = await self._body(kind)
        if self._http.query and body != kind():
            raise ApiError(400, "invalid_request", "Give the options in the query or the body, not in both.")
        return sample_forms.parse(self._http.query, kind) if self._http.query else body

    async def _batch(self, kind: type[forms.B]) -> forms.B:
        if self._http.query:
            raise ApiError(400, "invalid_request", "This request takes its options in the body.")
        return await self._body(kind)

    def _checkpoint_deleter(self, *, force: bool, dry_run: bool) -> CheckpointDeleter:
        must_be_saved = bool(self._config.archive) and not force
        return CheckpointDeleter(self._worker.process.view, must_be_saved=must_be_saved, dry_run=dry_run)

    async def delete_checkpoint(self) -> dict[str, Any]:
        body = await self._options(forms.DeleteCheckpoint)
        deleter = self._checkpoint_deleter(force=body.force, dry_run=body.dry_run)
        outcome = _unless_kept(await deleter.delete(Target(self._name, body.epoch)))
        return {"name": outcome.name, "state": outcome.state, "dry_run": body.dry_run}

    async def delete_checkpoints(self) -> dict[str, Any]:
        body = await self._batch(forms.DeleteCheckpoints)
        deleter = self._checkpoint_deleter(force=body.force, dry_run=body.dry_run)
        if body.keep_last:
            outcomes = await deleter.keep_last(body.keep_last, body.prefix)
        else:
            names = _distinct("checkpoint", body.names or [])
            outcomes = [await deleter.delete(Target(name, body.epochs.get(name))) for name in names]
        return {"results": outcomes, "dry_run": body.dry_run}

    async def delete_rollout(self) -> dict[str, Any]:
        body = await self._options(forms.DeleteRollout)
        outcome = _unless_kept(*await self._delete_rollouts([self._rollout], body))
        return {"rollout": outcome.name, "state": outcome.state, "dry_run": body.dry_run}

    async def delete_rollouts(self) -> dict[str, Any]:
        body = await self._batch(forms.DeleteRollouts)
        outcomes = await self._delete_rollouts(_distinct("rollout", body.rollouts), body)
        return {"results": outcomes, "dry_run": body.dry_run}

    async def _delete_rollouts(self, rollouts: list[str], body: forms.DeleteRollout) -> list[Outcome]:
        deleter = RolloutDeleter(await self._worker.enrolled(), self._worker.process.view)
        await deleter.require_timeline(body.timeline or deleter.timeline)
        return await deleter.delete(rollouts, dry_run=body.dry_run)

    async def checkpoint(self) -> Checkpoint:
        return await (await self._coordinator()).find(self._name)

    async def checkpoints(self) -> web.StreamResponse:
        async def pages() -> AsyncIterator[list[dict[str, Any]]]:
            yield [forms.checkpoint_json(each) for each in await self._worker.process.view.checkpoints()]

        return await self._stream(pages())

    async def checkpoint_calls(self) -> web.StreamResponse:
        include = forms.included(self._http.query.getall("include", []))
        checkpoint = whole(await self.checkpoint())
        pages = (await self._records()).checkpoint_calls(checkpoint, with_data=bool(include))
        return await self._stream(forms.rows_json(pages, include, with_kind=True))

    async def checkpoint_rollouts(self) -> web.StreamResponse:
        checkpoint = committed(await self.checkpoint())
        return await self._stream((await self._records()).checkpoint_rollouts(checkpoint))

    async def calls(self) -> web.StreamResponse:
        include = forms.included(self._http.query.getall("include", []))
        pages = (await self._records()).calls(self._rollout or None, with_data=bool(include))
        return await self._stream(forms.rows_json(pages, include, with_kind=False))

    async def _inquiry(self) -> Inquiry:
        worker = self._worker
        session = await worker.enrolled()
        with suppress(ControlUnavailable, TimeoutError):  # It may lag behind a commit on another worker.
            await asyncio.wait_for(worker.process.view.read(), timing.PING_REPLY)
        checkpoints = await worker.catalogue.checkpoints()
        return Inquiry(session, worker.process.view.run, checkpoints)

    async def tree(self) -> dict[str, Any]:
        return await (await self._inquiry()).tree(self._rollout)

    async def explain(self) -> dict[str, Any]:
        query = sample_forms.parse(self._http.query, forms.ExplainQuery)
        rollout = query.rollout and checked_name("rollout", query.rollout)
        name = query.checkpoint and checked_name("checkpoint", query.checkpoint)
        checkpoint = await (await self._coordinator()).find(name) if name else None
        inquiry = await self._inquiry()
        found = await inquiry.explain(self._http.match_info["call"], rollout, checkpoint)
        if query.include:
            found |= forms.messages_json(await inquiry.row(found["rollout"], found["id"]))
        return found

    async def samples(self) -> web.StreamResponse:
        query = sample_forms.parse(self._http.query, sample_forms.SamplesQuery)
        checkpoint = whole(await self.checkpoint()) if self._name else None
        harvest = await self._harvest()
        await harvest.require_timeline(query.timeline or harvest.timeline)
        outlines = harvest.outline(self._rollout) if self._rollout else harvest.outlines(checkpoint)
        scope = checkpoint.scope if checkpoint else None
        end: dict[str, Any] = {"rollout": self._rollout} if self._rollout else {}
        return await self._stream(sample_forms.sample_lines(harvest, outlines, scope, query, end), end)

    async def endings(self) -> web.StreamResponse:
        query = sample_forms.parse(self._http.query, sample_forms.FeedQuery)
        end: dict[str, Any] = {}
        return await self._stream(sample_forms.ending_lines(await self._harvest(), query, end), end)

    async def abandon(self) -> dict[str, str]:
        return await self._declare(await self._body(forms.Body), abandon=True)

    async def cancel(self) -> dict[str, str]:
        return await self._declare(await self._body(forms.Body), ending="cancelled")

    async def finish(self) -> dict[str, str]:
        body = await self._body(forms.Finish)
        metadata = forms.one_line(body.metadata)
        return await self._declare(body, ending="finished", ack=body.last_call, metadata=metadata)

    async def ack(self) -> dict[str, str]:
        body = await self._body(forms.Ack)
        return await self._declare(body, ack=body.call)

    async def _declare(self, body: forms.Body, **word: Any) -> dict[str, str]:
        # The same id on another kind of request is another request.
        request_id = body.request_id and f"{self._http.path.rpartition('/')[2]} {body.request_id}"
        state = await (await self._records()).declare(
            Declare(self._rollout, 0, request_id=request_id, **word)
        )
        return {"rollout": self._rollout, "state": state}

    async def set_weights(self) -> dict[str, str | None]:
        body = await self._body(forms.Weights)
        return {"version": await (await self._coordinator()).set_weights(str(body.version), body.request_id)}

    async def weights(self) -> dict[str, str | None]:
        return {"version": (await self._worker.process.view.read()).run.weight_version}

    def _hosts(self) -> host_api.Hosts:
        return host_api.Hosts(self._worker.process.view, self._config, self._http.match_info.get("host", ""))

    async def hosts(self) -> dict[str, Any]:
        return await self._hosts().describe()

    async def add_host(self) -> dict[str, Any]:
        return await self._hosts().add(await self._body(host_api.Add))

    async def drain_host(self) -> dict[str, Any]:
        await self._body(forms.Body)
        return await self._hosts().drain()

    async def remove_host(self) -> dict[str, Any]:
        await self._body(forms.Body)
        return await self._hosts().remove()

    async def verify(self) -> web.StreamResponse:
        rate = (await self._batch(forms.Verify)).mib_s * limits.MIB
        await self._worker.enrolled()
        async with aclosing(Verification(self._worker.process, rate).run()) as steps:
            with suppress(ConnectionError):  # Hanging up is how it is stopped.
                return await self._stream([step] async for step in steps)
        return web.Response()

    async def status(self) -> dict[str, Any]:
        return await cluster_status(self._worker.process, self._config.workers)

    async def openapi(self) -> dict[str, Any]:
        from rollbook.server import openapi  # It loads the client's types, which calls never need.

        return await asyncio.to_thread(openapi.document)

    async def unknown(self) -> None:
        hint = "An agent's base URL ends in /r/ROLLOUT/v1."
        raise ApiError(404, "unknown_url", f"There is no {self._http.method} request at this path. {hint}")

    async def _stream(
        self, pages: AsyncIterator[Sequence[object]], end: dict[str, Any] | None = None
    ) -> web.StreamResponse:
        """A failure before the first page is a status. A later one takes the place of the last line.

        That line also has whatever is in `end` once the pages have run out.
        """
        page = await anext(pages, None)
        response = web.StreamResponse(headers={"Content-Type": "application/x-ndjson"})
        await response.prepare(self._http)
        count, encoder = 0, json.Encoder()
        try:
            while page is not None:
                count += len(page)
                await response.write(encoder.encode_lines(page))
                await asyncio.sleep(0)  # A long listing must not keep calls waiting.
                page = await anext(pages, None)
            last = json.encode({"end": True, "count": count, **(end or {})})
        except ApiError as error:
            last = forms.error_json(error)
        await response.write_eof(last + b"\n")
        return response
