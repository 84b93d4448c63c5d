"""`rollbook drill`: load, checkpoints and faults on a real cluster, judged by what its clients saw."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal

import typer
from typer import Argument, Option

from rollbook.cli.connect import Config, Exit, Urls, fail
from rollbook.cli.output import plain, print_json, print_table, working

if TYPE_CHECKING:
    from rollbook.client.cluster import Cluster
    from rollbook.drill.report import Report
    from rollbook.drill.settings import Phase, Rolling

app = typer.Typer(
    help="Play agents and trainer against a cluster, and check the six promises.",
    no_args_is_help=True,
    rich_markup_mode=None,
)

Hosts = Annotated[int | None, Option(min=1, help="Hosts to start.")]
Workers = Annotated[int | None, Option(min=1, help="Workers on each host.")]
Control = Annotated[Literal["sqlite", "etcd"] | None, Option(help="The control store.")]
Seed = Annotated[int | None, Option(help="Decides the traffic and the faults.")]
Processes = Annotated[int | None, Option(min=1, max=256, help="Processes of the generator, and of the stub.")]
FirstKb = Annotated[float | None, Option(min=0, help="Size of a rollout's first request.")]
LastKb = Annotated[float | None, Option(min=0, help="Size of its last.")]
Latency = Annotated[float | None, Option(min=0, help="Median seconds to generate a reply.")]
Think = Annotated[float | None, Option(min=0, help="Mean seconds from a reply to the next call.")]
Driven = Annotated[
    Path | None, Option("--dir", metavar="DIR", help="Drive the cluster of `rollbook up --dir DIR`.")
]
Phases = Annotated[
    list[str] | None,
    Option(
        "--phase", metavar="PHASE", help="When a fault of the matrix strikes; repeatable.", show_default="all"
    ),
]
RollFor = Annotated[
    float | None,
    Option("--rolling", min=1, metavar="SECONDS", help="Take rolling checkpoints, each over this long."),
]
Failing = Annotated[float | None, Option(min=0, max=1, help="The share of a roll's snapshots that fail.")]
Slow = Annotated[float | None, Option(min=0, max=1, help="The share of a roll's snapshots that take 40 s.")]
Dropping = Annotated[
    float | None, Option(min=0, max=1, help="The share of a roll's snapshots that drop connections.")
]
Json = Annotated[bool, Option("--json", help="Print the results as one JSON object.")]


@app.command()
def run(
    name: Annotated[str, Argument(metavar="[SCENARIO]", help="See `rollbook drill list`.")] = "steady",
    out: Annotated[
        Path | None,
        Option(metavar="DIR", help="Keep the record here. Otherwise only a failed run's is kept."),
    ] = None,
    hosts: Hosts = None,
    workers: Workers = None,
    control: Control = None,
    seed: Seed = None,
    processes: Processes = None,
    rollouts: Annotated[int | None, Option(min=1, help="Rollouts alive at once.")] = None,
    first_kb: FirstKb = None,
    last_kb: LastKb = None,
    latency: Latency = None,
    think: Think = None,
    checkpoints: Annotated[int | None, Option(min=1, help="Checkpoints to commit.")] = None,
    restores: Annotated[int | None, Option(min=0, help="Restores among them.")] = None,
    play: Annotated[float | None, Option(min=0, help="Seconds of calls between steps.")] = None,
    drain: Annotated[float | None, Option(min=0, max=28, help="`drain_s` of each prepare.")] = None,
    hold: Annotated[float | None, Option(min=0, max=28, help="Seconds that each snapshot takes.")] = None,
    roll_for: RollFor = None,
    failing: Failing = None,
    slow: Slow = None,
    dropping: Dropping = None,
    phase: Phases = None,
    directory: Driven = None,
    config: Config = None,
    urls: Urls = None,
    stub_seed: Annotated[int | None, Option(help="The --seed of that cluster's stub.")] = None,
    outside_faults: Annotated[
        bool, Option("--outside-faults", help="Something else harms the cluster: ride out refusals.")
    ] = False,
    all_samples: Annotated[
        bool, Option("--all-samples", help="Check every rollout's samples, even in a large run.")
    ] = False,
    as_json: Json = False,
) -> None:
    """Run a scenario, and exit 0 only if every promise was tested and held.

    Options that are left out are the scenario's. The drill starts its own cluster, unless --dir, --config
    or --url names one, which must serve the stub model. A restore rolls back that whole cluster.

    \b
    Examples:
      rollbook drill run
      rollbook drill run full-size --out run1
      rollbook drill run full-size --config rollbook.toml --outside-faults --checkpoints 20 --restores 3
    """
    from dataclasses import replace

    from msgspec.structs import replace as changed

    from rollbook.drill.catalogue import SCENARIOS
    from rollbook.drill.session import perform

    if name not in SCENARIOS:
        fail(f"No scenario is named {name!r}. There are: {', '.join(SCENARIOS)}.", Exit.USAGE)
    scenario, target = SCENARIOS[name], target_of(directory, config, urls)
    if target and (hosts or workers or control):
        fail("--hosts, --workers and --control are for a cluster that the drill starts.", Exit.USAGE)
    if roll_for and not scenario.settings.rolling:
        fail("--rolling is for the scenarios whose names begin with `rolling`.", Exit.USAGE)
    shape = given(rollouts=rollouts, first_kb=first_kb, last_kb=last_kb, latency_s=latency, think_s=think)
    settings = changed(
        scenario.settings,
        profile=changed(scenario.settings.profile, **shape),
        outside_faults=outside_faults,
        all_samples=all_samples,
        phases=checked_phases(phase),
        rolling=rolling_of(
            scenario.settings.rolling, over_s=roll_for, failing=failing, slow=slow, dropping=dropping
        ),
        **given(hosts=hosts, workers=workers, control=control, seed=seed, stub_seed=stub_seed),
        **given(processes=processes, checkpoints=checkpoints, restores=restores),
        **given(play_s=play, drain_s=drain, hold_s=hold),
    )
    with drill_errors():
        conclude(perform(replace(scenario, settings=settings), out, target), as_json=as_json)


@app.command("list")
def list_scenarios(as_json: Json = False) -> None:
    """List the scenarios.

    \b
    Example:
      rollbook drill list
    """
    from rollbook.drill.catalogue import SCENARIOS

    stories = {name: each.script.__doc__ for name, each in SCENARIOS.items()}
    if as_json:
        print_json(stories)
    else:
        print_table(("SCENARIO", "WHAT HAPPENS"), stories.items())


@app.command()
def check(
    directory: Annotated[Path, Argument(metavar="DIR", help="The --out of a run.")], as_json: Json = False
) -> None:
    """Check a finished run again, from its record.

    \b
    Example:
      rollbook drill check run1
    """
    from rollbook.drill import record
    from rollbook.drill.report import Report

    with drill_errors():
        with working("Checking the record"):
            report = Report.of(record.load(directory))
        conclude(report, as_json=as_json)


@app.command()
def bench(
    hosts: Hosts = 3,
    workers: Workers = 2,
    control: Control = "sqlite",
    seed: Seed = 0,
    processes: Processes = None,
    seconds: Annotated[float, Option(min=1, help="How long each of the two parts is timed.")] = 15,
    rate: Annotated[int, Option(min=1, help="Calls a second in the second part.")] = 100,
    as_json: Json = False,
) -> None:
    """Measure CPU per call at saturation, then added latency and checkpoint stall at a fixed rate.

    Requests average 128 KB, with about 32,000 prompt ids and 300 generated. CPU is that of every rollbook
    process, without the stub and the generator. Figures are printed only if no promise was broken.

    \b
    Example:
      rollbook drill bench --seconds 30 --json
    """
    from rollbook.drill import bench as benchmark
    from rollbook.drill.session import perform
    from rollbook.drill.settings import Settings

    base = Settings(**given(hosts=hosts, workers=workers, control=control, seed=seed, processes=processes))
    cost, reports = benchmark.Cost(), []
    with drill_errors():
        for scenario in (
            benchmark.saturation(base, seconds, cost),
            benchmark.fixed_rate(base, seconds, rate),
        ):
            reports.append(perform(scenario))
            if not reports[-1].faultless:
                conclude(reports[-1], as_json=as_json)
    results = {name: round(value, 3) for name, value in benchmark.results(cost, *reports)}
    if as_json:
        print_json(results)
    else:
        print("\n".join(f"{name} {value}" for name, value in results.items()))


def rolling_of(usual: "Rolling | None", **options: float | None) -> "Rolling | None":
    from msgspec.structs import replace

    if given(**options) and not usual:
        fail("--failing, --slow and --dropping are for rolling checkpoints.", Exit.USAGE)
    return usual and replace(usual, **given(**options))


@contextmanager
def drill_errors() -> Iterator[None]:
    from rollbook.drill.errors import DrillError

    try:
        yield
    except DrillError as error:
        fail(error, Exit.FAILED)
    except KeyboardInterrupt:
        typer.echo("Interrupted. Everything that the drill started has stopped.", err=True)
        raise typer.Exit(130) from None


def conclude(report: "Report", *, as_json: bool = False, figures: bool = True) -> None:
    """Print the report, and exit with an error unless it passed."""
    if as_json:
        print_json(report.as_json())
    else:
        for line in (*(report.figure_lines() if figures else ()), "", *report.verdict_lines()):
            print(plain(line))
    if not report.passed:
        raise typer.Exit(Exit.FAILED)


def checked_phases(names: list[str] | None) -> "tuple[Phase, ...]":
    from rollbook.drill.settings import PHASES

    if unknown := [name for name in names or () if name not in PHASES]:
        fail(f"No phase is named {unknown[0]!r}. There are: {', '.join(PHASES)}.", Exit.USAGE)
    return tuple(phase for phase in PHASES if not names or phase in names)


def target_of(directory: Path | None, config: Path | None, urls: list[str] | None) -> "Cluster | None":
    """Never from the environment, unlike other commands: a drill restores the cluster that it is given."""
    from rollbook.client import RollbookError
    from rollbook.client.cluster import Cluster

    if sum(map(bool, (directory, config, urls))) > 1:
        fail("Give at most one of --dir, --config and --url.", Exit.USAGE)
    if urls and not os.environ.get("ROLLBOOK_TOKEN"):
        fail("With --url, set ROLLBOOK_TOKEN to the cluster's token.", Exit.USAGE)
    try:
        if urls:
            return Cluster.at(",".join(urls), os.environ["ROLLBOOK_TOKEN"], os.environ.get("ROLLBOOK_CA"))
        if directory:
            return Cluster.from_dir(directory)
        return Cluster.from_config(config) if config else None
    except (RollbookError, ValueError) as error:
        fail(error, Exit.USAGE)


def given(**options: Any) -> dict[str, Any]:
    return {name: value for name, value in options.items() if value is not None}
