"""`rollbook doctor`."""

import os
from collections import Counter
from typing import Annotated

import typer
from typer import Option

from rollbook.cli.connect import Config, Dir, Exit, Json, fail, path_in
from rollbook.cli.output import plain, print_json, working


def doctor(
    config: Config = None,
    directory: Dir = None,
    host: Annotated[
        str | None, Option(metavar="NAME", help="Which host this is.", show_default="this machine's hostname")
    ] = None,
    upstream: Annotated[
        list[str] | None,
        Option(metavar="URL", help="A model server to check; repeatable.", show_default="the cluster's"),
    ] = None,
    model: Annotated[
        str | None, Option(metavar="NAME", help="The model to ask for.", show_default="the first listed")
    ] = None,
    proxy: Annotated[
        list[str] | None,
        Option(metavar="URL", help="A proxy that agents use; repeatable. The cluster must be running."),
    ] = None,
    rollouts: Annotated[int, Option(min=1, help="How many will be alive at once.")] = 4000,
    as_json: Json = False,
) -> None:
    """Check a deployment: ports, open files, the disk, the archive, etcd, the model servers and any proxy.

    Run it on each host, as the node's user, before a run or during one. It records nothing in the ledger,
    and asks each model server for two short replies. Exits 1 if a check fails, but not for a warning.

    \b
    Examples:
      rollbook doctor --config /etc/rollbook.toml
      rollbook doctor --dir run1 --proxy http://127.0.0.1:8080
      # Only a model server. Any keys are in ROLLBOOK_UPSTREAM_KEY and ROLLBOOK_UPSTREAM_ADMIN_KEY.
      rollbook doctor --upstream http://gpu0:8000/v1
    """
    import asyncio

    from rollbook.config import Engine, model_servers
    from rollbook.doctor.rounds import Patient, examine
    from rollbook.host.local_config import CONFIG_NAME

    if not (config or directory or upstream):
        config, directory = (path_in(f"ROLLBOOK_{name}") for name in ("CONFIG", "DIR"))
    if (config and directory) or not (config or directory or (upstream and not proxy and not host)):
        fail("Name the cluster with one of --config FILE and --dir DIR, or give only --upstream.", Exit.USAGE)
    patient = Patient(
        directory / CONFIG_NAME if directory else config,
        host,
        model_servers(_url(each, "--upstream") for each in model_servers(upstream or ())),
        Engine(
            api_key=os.environ.get("ROLLBOOK_UPSTREAM_KEY") or None,
            admin_api_key=os.environ.get("ROLLBOOK_UPSTREAM_ADMIN_KEY") or None,
        ),
        model,
        [_url(each, "--proxy").removesuffix("/v1") for each in proxy or ()],
        rollouts,
    )
    levels: Counter[str] = Counter()

    async def report() -> None:
        async for finding in examine(patient):
            levels[finding.level] += 1
            if as_json:
                print_json(finding._asdict())
                continue
            print(
                plain(f"{finding.level:<4}  {finding.check} ({finding.subject}): {finding.found}"), flush=True
            )
            if finding.advice:
                print(f"      {finding.advice}", flush=True)

    with working("Checking"):
        asyncio.run(report())
    if not as_json:
        print(f"\nFailures: {levels['fail']}. Warnings: {levels['warn']}. Skipped: {levels['skip']}.")
    raise typer.Exit(Exit.FAILED if levels["fail"] else 0)


def _url(text: str, option: str) -> str:
    from rollbook.config import is_http

    url = text.strip() if "://" in text else f"http://{text.strip()}"
    if not is_http(url):
        raise typer.BadParameter("It is not an http:// or https:// URL.", param_hint=option)
    return url.rstrip("/")
