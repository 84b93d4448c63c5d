"""`rollbook engine`."""

from typing import TYPE_CHECKING, Annotated

import typer
from typer import Argument

from rollbook.cli.connect import Json, Target, with_target
from rollbook.cli.output import print_json, print_table

if TYPE_CHECKING:
    from rollbook.client import Engines

app = typer.Typer(
    help="List and change the model servers of a running cluster.",
    no_args_is_help=True,
    rich_markup_mode=None,
)

Upstreams = Annotated[list[str], Argument(metavar="URL...", help="Each server's base URL, ending in /v1.")]


@app.command("list")
@with_target()
def list_engines(target: Target, as_json: Json = False) -> None:
    """List the model servers, with the health of each.

    \b
    Example:
      rollbook engine list --dir run1
    """
    with target.connect(as_json) as book:
        found = book.engines()
    _show(found, as_json)


@app.command("set")
@with_target()
def set_engines(target: Target, upstreams: Upstreams, as_json: Json = False) -> None:
    """Send new calls to exactly these model servers.

    Generations that are under way on the others finish there. The list lasts through restarts, until the
    configuration's own `upstreams` are edited.

    \b
    Example:
      rollbook engine set http://gpu0:8000/v1 http://gpu1:8000/v1 --dir run1
    """
    with target.connect(as_json) as book:
        found = book.set_engines(upstreams)
    _show(found, as_json)


def _show(found: "Engines", as_json: bool) -> None:
    if as_json:
        print_json(found.as_json())
    else:
        print_table(["ENGINE", "STATE", "DETAIL"], ([one.url, one.state, one.detail] for one in found.health))
