"""What the commands that talk to a running cluster share: finding it, printing, and exit codes."""

import inspect
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from enum import IntEnum
from functools import wraps
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, NoReturn

import typer
from typer import Option

from rollbook.cli.output import plain, print_json, working

if TYPE_CHECKING:
    from rollbook.client import Rollbook

DEFAULT_TIMEOUT_S = 10.0

Command = Callable[..., None]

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
    NOT_SAVED = 6


def fail(message: object, code: Exit) -> NoReturn:
    typer.echo("\n".join(map(plain, str(message).split("\n"))), err=True)
    raise typer.Exit(code)


@dataclass(frozen=True)
class Target:
    """The cluster that a command's options name, or else the environment. Each field is one option."""

    directory: Dir
    config: Config
    urls: Urls
    timeout_s: Timeout

    @contextmanager
    def connect(
        self, as_json: bool, *, doing: str | None = "Waiting for the cluster"
    ) -> Iterator["Rollbook"]:
        """A client whose errors become messages and exit codes.

        While the block lasts, stderr says what it is `doing`. None is for a command that shows progress.
        """
        from rollbook.cli.unanswered import UnansweredFiles
        from rollbook.client import CheckpointRefused, IncompleteListing, NotSaved, RollbookError, Unavailable

        try:
            with working(doing):
                book = _in_timeline(self._client())
                book._unanswered = UnansweredFiles(book._cluster.token)
                yield book
        except CheckpointRefused as refusal:
            if as_json:
                print_json(refusal.checkpoint.as_json())
            fail(refusal, Exit.REFUSED)
        except NotSaved as unsaved:
            if as_json:
                print_json(unsaved.checkpoint.as_json())
            fail(unsaved, Exit.NOT_SAVED)
        except (Unavailable, IncompleteListing) as error:
            fail(error, Exit.UNKNOWN)
        except RollbookError as error:
            fail(error, Exit.FAILED)
        except ValueError as error:
            fail(error, Exit.USAGE)

    @property
    def named(self) -> bool:
        return bool(self.directory or self.config or any(self.urls or ()))

    def or_environment(self) -> "Target":
        if self.named:
            return self
        directory, config = path_in("ROLLBOOK_DIR"), path_in("ROLLBOOK_CONFIG")
        return replace(self, directory=directory, config=config, urls=[os.environ.get("ROLLBOOK_URL", "")])

    def _client(self) -> "Rollbook":
        from rollbook.client import Rollbook

        where = self.or_environment()
        urls = ",".join(where.urls or ())
        if sum(map(bool, (where.directory, where.config, urls))) != 1:
            raise ValueError(
                "Name the cluster with exactly one of --dir DIR, --config FILE and --url URL, "
                "or of ROLLBOOK_DIR, ROLLBOOK_CONFIG and ROLLBOOK_URL."
            )
        if where.directory:
            return Rollbook.from_dir(where.directory, timeout_s=self.timeout_s)
        if where.config:
            return Rollbook.from_config(where.config, timeout_s=self.timeout_s)
        if not (token := os.environ.get("ROLLBOOK_TOKEN")):
            raise ValueError("With a URL, set ROLLBOOK_TOKEN to the cluster's token.")
        return Rollbook(urls, token, timeout_s=self.timeout_s, ca=os.environ.get("ROLLBOOK_CA"))


def _in_timeline(book: "Rollbook") -> "Rollbook":
    """Each command is a new client, so only its script can say which timeline it works in."""
    if named := os.environ.get("ROLLBOOK_TIMELINE"):
        if not named.isdecimal() or not int(named):
            raise ValueError(f"ROLLBOOK_TIMELINE must be a timeline's number, not {named!r}.")
        book.enter_timeline(int(named))
    return book


def path_in(variable: str) -> Path | None:
    return Path(os.path.expanduser(value)) if (value := os.environ.get(variable)) else None


def with_target(timeout_s: float = DEFAULT_TIMEOUT_S) -> Callable[[Command], Command]:
    """Gives a command the options of `Target`, which it takes first. Its last is `as_json`.

    Typer has no groups of options. It reads them from a signature, so this shows it one with all of them.
    """
    shared = inspect.signature(Target).parameters
    options = [
        each.replace(default=timeout_s if name == "timeout_s" else None) for name, each in shared.items()
    ]

    def decorate(command: Command) -> Command:
        @wraps(command)
        def run(**given: Any) -> None:
            command(Target(*(given.pop(name) for name in shared)), **given)

        _, *own, as_json = inspect.signature(command).parameters.values()
        parameters = [*own, *options, as_json]
        run.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
        run.__annotations__ = {each.name: each.annotation for each in parameters}
        return run

    return decorate
