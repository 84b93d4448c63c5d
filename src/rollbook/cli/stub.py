"""`rollbook stub`: the stand-in model server."""

from typing import Annotated

import typer
from typer import Option

_P99_DEFAULT = "3 x the median"


def stub(
    port: Annotated[int, Option(min=1, max=65535, help="Port to serve on.")] = 8000,
    listen: Annotated[str, Option(metavar="ADDR", help="Address to serve on.")] = "127.0.0.1",
    processes: Annotated[int, Option(min=1, max=256, help="Processes that share the port.")] = 1,
    seed: Annotated[int, Option(help="With the request, decides every token.")] = 0,
    latency: Annotated[float, Option(min=0, help="Median seconds to generate a reply.")] = 0.02,
    latency_p99: Annotated[
        float | None, Option(help="99th percentile of the same.", show_default=_P99_DEFAULT)
    ] = None,
    tokens: Annotated[int, Option(min=2, help="Median tokens in a reply's text.")] = 60,
    tokens_p99: Annotated[
        int | None, Option(help="99th percentile of the same.", show_default=_P99_DEFAULT)
    ] = None,
    tool_rate: Annotated[
        float, Option(min=0, max=1, help="Share of replies that call a tool, when tools are offered.")
    ] = 1.0,
    reasoning_rate: Annotated[float, Option(min=0, max=1, help="Share of replies with reasoning.")] = 0.0,
) -> None:
    """Serve a stand-in model with vLLM's interface, deterministic tokens and tunable latency.

    \b
    Examples:
      rollbook stub --port 8000
      # Timing like a coding agent's model, for a large run.
      rollbook stub --processes 4 --latency 5 --latency-p99 80 --tokens 300
    """
    import resource

    from rollbook.stub import LogNormal, Model
    from rollbook.stub.server import serve

    def distribution(option: str, median: float, p99: float | None) -> LogNormal:
        try:
            return LogNormal(median, 3 * median if p99 is None else p99)
        except ValueError as error:
            raise typer.BadParameter(str(error), param_hint=option) from error

    latency_s = distribution("--latency-p99", latency, latency_p99)
    model = Model(
        seed, latency_s, distribution("--tokens-p99", tokens, tokens_p99), tool_rate, reasoning_rate
    )

    # Every generation under way holds a socket, and the usual soft limit is 1,024.
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (10_240 if hard == resource.RLIM_INFINITY else hard, hard))

    typer.echo(f"Stub model at http://{f'[{listen}]' if ':' in listen else listen}:{port}/v1", err=True)
    try:
        serve(model, listen, port, processes)
    except OSError as error:
        typer.echo(f"Cannot serve on {listen} port {port}: {error.strerror}", err=True)
        raise typer.Exit(1) from error
