"""`rollbook engine`."""

from typing import TYPE_CHECKING, Annotated

import typer
from typer import Argument, Option

from rollbook.cli.connect import Json, Target, with_target
from rollbook.cli.output import plain, print_json, print_table

if TYPE_CHECKING:
    from rollbook.client import Engines

app = typer.Typer(
    help="List and change a running cluster's model servers, and name their weights.",
    no_args_is_help=True,
    rich_markup_mode=None,
)

Model = Annotated[
    str | None, Option(metavar="NAME", help="A table's name.", show_default="the only trained model")
]
Upstreams = Annotated[list[str], Argument(metavar="URL...", help="Each server's base URL, ending in /v1.")]


@app.command("list")
@with_target()
def list_engines(target: Target, model: Model = None, as_json: Json = False) -> None:
    """List the model servers, with the health and the load of each.

    \b
    Example:
      rollbook engine list --dir run1
    """
    with target.connect(as_json) as book:
        found = book.engines(model=model)
    _show(found, as_json)


@app.command("set")
@with_target()
def set_engines(target: Target, upstreams: Upstreams, model: Model = None, as_json: Json = False) -> None:
    """Send new calls to exactly these model servers.

    Generations that are under way on the others finish there. The list lasts through restarts, until the
    configuration's own `upstreams` are edited.

    \b
    Example:
      rollbook engine set http://gpu0:8000/v1 http://gpu1:8000/v1 --dir run1
    """
    with target.connect(as_json) as book:
        found = book.set_engines(upstreams, model=model)
    _show(found, as_json)


@app.command()
@with_target()
def weights(
    target: Target,
    version: Annotated[str, Argument(metavar="VERSION", help="What to label new calls with.")],
    model: Model = None,
    served_as: Annotated[
        str | None,
        Option(
            metavar="NAME",
            help="Ask the servers for this from now on. '' turns that off.",
            show_default=False,
        ),
    ] = None,
    as_json: Json = False,
) -> None:
    """Say which weights a model's servers now have.

    \b
    Example:
      rollbook engine weights 121 --served-as lora-121 --dir run1
    """
    with target.connect(as_json) as book:
        found = book.set_weights(version, model=model, served_as=served_as)
    if as_json:
        print_json({"version": found})
    else:
        print(f"New calls have weight version {plain(str(found))}.")


def _show(found: "Engines", as_json: bool) -> None:
    if as_json:
        print_json(found.as_json())
    else:
        rows = (
            [one.url, one.state, one.calls, ",".join(map(str, one.ranks)) or None, one.detail]
            for one in found.health
        )
        print_table(["ENGINE", "STATE", "CALLS", "BY RANK", "DETAIL"], rows)
