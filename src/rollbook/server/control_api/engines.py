"""The requests that list and change the model servers. Each answers with the list."""

from typing import Any

from yarl import URL

from rollbook.config import is_http, model_servers, public_url
from rollbook.core.cluster import engines
from rollbook.core.cluster.run import Change, Run
from rollbook.core.errors import ApiError
from rollbook.engines.vetting import objection
from rollbook.protocol.control import announcements
from rollbook.protocol.control import status as reports
from rollbook.server.control_api import forms
from rollbook.server.control_api.request import Request
from rollbook.server.models import role_named


async def describe(request: Request) -> dict[str, Any]:
    model = role_named(request.config, request.query(forms.ModelQuery).model).name
    await request.worker.enrolled()
    await request.view.read()  # A change does not wait for a worker that was frozen or cut off.
    return await _listed(request, model)


async def _listed(request: Request, model: str) -> dict[str, Any]:
    health = await reports.engines(request.worker, model)
    return {"upstreams": [each["url"] for each in health], "health": health}


async def change(request: Request) -> dict[str, Any]:
    body = await request.body(forms.Engines)
    model = role_named(request.config, body.model).name
    table = request.config.tables()[model]
    given = {public_url(url): url for url in map(_checked, model_servers(body.upstreams))}
    if table.api_key and any(public != url for public, url in given.items()):
        raise ApiError(400, "invalid_request", "The model has an API key, so its URLs take no password.")

    def with_logins(run: Run) -> list[str]:
        """Listings hide passwords, so a list that was read and edited must not lose them."""
        before = (*table.upstreams, *(listed.urls if (listed := engines.list_of(run, model)) else ()))
        logins = {public_url(url).rstrip("/"): url.rstrip("/") for url in before}
        return [logins.get(url, url) for url in given.values()]

    if why := await objection(with_logins(request.view.run), table):
        raise ApiError(400, "invalid_request", why)

    def decide(run: Run, _: object) -> Change | None:
        # Another host may have read a later file than this one has.
        listed = engines.list_of(run, model)
        configured = listed.configured if listed else engines.digest(table.upstreams)
        return engines.set_engines(run, with_logins(run), configured, body.request_id, model, request.after)

    await request.worker.enrolled()
    await request.view.update(decide, timeline=body.timeline)
    await announcements.tell_everyone(request.worker.process, "The model servers are set")
    return await _listed(request, model)


def _checked(url: str) -> str:
    try:
        plain = url.isprintable() and not {" ", "?", "#"} & set(url)
        if plain and is_http(url) and (URL(url).raw_host or "").encode("idna"):
            return url.rstrip("/")
    except ValueError:
        pass
    example = "such as http://gpu0:8000/v1"
    raise ApiError(
        400, "invalid_request", f"{public_url(url)!r} is not a model server's base URL, {example}."
    )
