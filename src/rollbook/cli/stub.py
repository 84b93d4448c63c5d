"""`rollbook stub`: the stand-in model server."""

from pathlib import Path
from typing import Annotated, Literal

import typer
from typer import Option

from rollbook.cli.connect import Exit, Json, fail
from rollbook.cli.output import print_json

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
    vary: Annotated[bool, Option(help="Give equal requests different replies, as a sampler does.")] = False,
    engine: Annotated[Literal["vllm", "sglang"], Option(help="Whose interface to imitate.")] = "vllm",
    routed_experts: Annotated[bool, Option(help="Return the experts that each token went to.")] = False,
    tokenizer: Annotated[
        str | None, Option(metavar="NAME_OR_DIR", help="Use a real model's tokens and chat template.")
    ] = None,
    script: Annotated[
        Path | None, Option(metavar="FILE", help="Reply as this JSON file says, to drive a real agent.")
    ] = None,
    memory: Annotated[
        Path | None,
        Option(metavar="FILE", help="Keep aborted replies there, so that another stub can finish them."),
    ] = None,
    ranks: Annotated[int, Option(min=1, max=1024, help="Data parallel ranks.")] = 1,
    slots: Annotated[int, Option(min=0, help="Replies that a rank generates at once. 0 is no limit.")] = 0,
    cache_tokens: Annotated[int, Option(min=0, help="Size of a rank's prefix cache.")] = 0,
    prefill_rate: Annotated[
        float, Option(min=0, help="Uncached prompt tokens read a second. 0 takes no time.")
    ] = 0.0,
    as_json: Json = False,
) -> None:
    """Serve a stand-in model like vLLM or SGLang, with deterministic tokens and tunable latency.

    \b
    Examples:
      rollbook stub --port 8000
      # Timing like a coding agent's model, for a large run.
      rollbook stub --processes 4 --latency 5 --latency-p99 80 --tokens 300
    """
    from rollbook.stub import LogNormal, Model
    from rollbook.stub.answers import Engine
    from rollbook.stub.partial import Rests
    from rollbook.stub.ranks import Capacity, Ranks
    from rollbook.stub.script import read_script
    from rollbook.stub.server import serve
    from rollbook.stub.vocabulary import Real, Toy
    from rollbook.system.open_files import raise_open_file_limit

    def distribution(option: str, median: float, p99: float | None) -> LogNormal:
        try:
            return LogNormal(median, 3 * median if p99 is None else p99)
        except ValueError as error:
            raise typer.BadParameter(str(error), param_hint=option) from error

    latency_s = distribution("--latency-p99", latency, latency_p99)
    lengths = distribution("--tokens-p99", tokens, tokens_p99)
    try:
        replies = read_script(script) if script else None
        model = Model(seed, latency_s, lengths, tool_rate, reasoning_rate, replies, vary)
    except (OSError, ValueError) as error:
        raise typer.BadParameter(str(error), param_hint="--script") from error

    try:
        imitated = Engine(
            engine == "sglang", routed_experts, Real(tokenizer) if tokenizer else Toy(), sampling_masks=True
        )
    except ImportError as error:
        raise typer.BadParameter(
            "It needs `pip install 'rollbook[tokens]'`.", param_hint="--tokenizer"
        ) from error
    except (OSError, ValueError) as error:
        raise typer.BadParameter(str(error), param_hint="--tokenizer") from error

    try:
        rests = Rests(imitated.vocabulary, memory)
    except OSError as error:
        raise typer.BadParameter(str(error), param_hint="--memory") from error

    capacity = Capacity(ranks, slots, cache_tokens, prefill_rate)
    limited = Ranks(capacity) if capacity != Capacity() else None
    if limited and processes > 1:
        raise typer.BadParameter("Ranks, slots and a prefix cache need it to be 1.", param_hint="--processes")

    raise_open_file_limit()

    url = f"http://{f'[{listen}]' if ':' in listen else listen}:{port}/v1"
    if as_json:
        print_json({"url": url})
    else:
        typer.echo(f"Stub model at {url}", err=True)
    try:
        serve(model, imitated, listen, port, processes, rests, limited)
    except OSError as error:
        fail(f"Cannot serve on {listen} port {port}: {error.strerror}", Exit.FAILED)
