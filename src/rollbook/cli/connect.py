"""What the commands that talk to a running cluster share: finding it, printing, and exit codes."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from enum import IntEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, NoReturn

import typer
from typer import Option

from rollbook.cli.output import plain, print_json, working

if TYPE_CHECKING:
    from rollbook.client import Rollbook

DEFAULT_TIMEOUT_S = 10.0

Dir = Annotated[Path | None, Option("--dir", metavar="DIR", help="The directory given to `rollbook up`.")]
Config = Annotated[Path | None, Option("--config", metavar="FILE", help="The cluster's TOML file.")]
Urls = Annotated[
    list[str] | None,
    Option(
        "--url",
        metavar="URL",
        help="A worker; repeatable. The token comes from ROLLBOOK_TOKEN, and a CA file from ROLLBOOK_CA.",
    ),
]
Timeout = Annotated[float, Option("--timeout", metavar="SECONDS", help="How long to try for an answer.")]
Json = Annotated[bool, Option("--json", help="Print JSON, one object a line.")]


class Exit(IntEnum):
    FAILED = 1
    USAGE = 2
    REFUSED = 3
    UNKNOWN = 4
    DEGRADED = 5


def fail(message: object, code: Exit) -> NoReturn:
    typer.echo("\n".join(map(plain, str(message).split("\n"))), err=True)
    raise typer.Exit(code)


@contextmanager
def connect(
    directory: Path | None,
    config: Path | None,
    urls: list[str] | None,
    timeout_s: float,
    as_json: bool,
    *,
    doing: str | None = "Waiting for the cluster",
) -> Iterator["Rollbook"]:
    """A client for the cluster that the options name. Its errors become messages and exit codes.

    While the block lasts, stderr says what it is `doing`. A command with progress of its own passes None.
    """
    from rollbook.client import CheckpointRefused, IncompleteListing, RollbookError, Unavailable

    try:
        with working(doing):
            yield _find(directory, config, urls, timeout_s)
    except CheckpointRefused as refusal:
        if as_json:
            print_json(refusal.checkpoint.as_json())
        fail(refusal, Exit.REFUSED)
    except (Unavailable, IncompleteListing) as error:
        fail(error, Exit.UNKNOWN)
    except RollbookError as error:
        fail(error, Exit.FAILED)
    except ValueError as error:
        fail(error, Exit.USAGE)


def _find(directory: object, config: object, urls: list[str] | None, timeout_s: float) -> "Rollbook":
    from rollbook.client import Rollbook

    places = [directory, config, ",".join(urls or ())]
    if not any(places):
        places = [os.environ.get(f"ROLLBOOK_{name}") for name in ("DIR", "CONFIG", "URL")]
    if sum(map(bool, places)) != 1:
        raise ValueError(
            "Name the cluster with exactly one of --dir DIR, --config FILE and --url URL, "
            "or of ROLLBOOK_DIR, ROLLBOOK_CONFIG and ROLLBOOK_URL."
        )
    directory, config, joined_urls = places
    if directory:
        return Rollbook.from_dir(str(directory), timeout_s=timeout_s)
    if config:
        return Rollbook.from_config(str(config), timeout_s=timeout_s)
    if not (token := os.environ.get("ROLLBOOK_TOKEN")):
        raise ValueError("With a URL, set ROLLBOOK_TOKEN to the cluster's token.")
    return Rollbook(str(joined_urls), token, timeout_s=timeout_s, ca=os.environ.get("ROLLBOOK_CA"))
