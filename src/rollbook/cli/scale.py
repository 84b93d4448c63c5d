"""`rollbook drill scale`."""

import time
from pathlib import Path
from typing import Annotated, Literal

import typer
from typer import Argument, Option

from rollbook.cli.connect import Config, Exit, Urls, fail
from rollbook.cli.drill import (
    Control,
    Driven,
    Dropping,
    Failing,
    FirstKb,
    Hosts,
    Json,
    LastKb,
    Latency,
    RollFor,
    Seed,
    Slow,
    Think,
    Workers,
    drill_errors,
    given,
    rolling_of,
    target_of,
)
from rollbook.cli.output import plain, print_json

CALLERS_PER_WORKER = 64
EARLY_BATCHES = 40


def _names(listed: str | None) -> tuple[str, ...]:
    return tuple(each.strip() for each in (listed or "").split(",") if each.strip())


def scale(
    name: Annotated[
        Literal["today", "tenfold", "reach", "heavy", "saturated"], Argument(help="The load.")
    ] = "today",
    out: Annotated[Path | None, Option(metavar="DIR", help="Where this machine keeps its record.")] = None,
    machines: Annotated[
        str | None, Option(metavar="TRAINER,A,B", help="The trainer's address, then the agents' machines.")
    ] = None,
    me: Annotated[
        str | None, Option(metavar="NAME", help="This machine. Any other only reports usage.")
    ] = None,
    start: Annotated[float | None, Option(metavar="UNIX_TIME", help="When the agents start.")] = None,
    port: Annotated[int, Option(min=1, max=65535, help="The trainer's, for TCP and UDP.")] = 8390,
    processes: Annotated[int, Option(min=1, max=256, help="Of the generator, on each machine.")] = 6,
    rollouts: Annotated[int | None, Option(min=1, help="Rollouts alive at once, in all.")] = None,
    first_kb: FirstKb = None,
    last_kb: LastKb = None,
    latency: Latency = None,
    think: Think = None,
    routing: Annotated[
        Literal["random", "base-url"],
        Option(help="Send each call to any worker, or to the one that the client's `base_url` names."),
    ] = "random",
    readers: Annotated[
        int | None, Option(min=0, max=1024, help="Ranks that read, check and delete the ended rollouts.")
    ] = None,
    read_on: Annotated[
        str | None,
        Option(metavar="A,B", help="The machines that share those ranks.", show_default="the trainer's"),
    ] = None,
    follow: Annotated[
        bool | None, Option(help="Have readers. On by default, but for `saturated`.", show_default=False)
    ] = None,
    save_to: Annotated[
        str | None, Option(metavar="LOCATION", help="Where the trainer saves each checkpoint.")
    ] = None,
    checkpoints: Annotated[int | None, Option(min=1, help="Checkpoints to time.")] = None,
    hold: Annotated[float | None, Option(min=0, max=25, help="Seconds that each snapshot takes.")] = None,
    each: Annotated[
        bool, Option("--each", help="End each timed pause rollout by rollout, evenly over the hold.")
    ] = False,
    go_on: Annotated[
        bool,
        Option("--go-on", help="Commit without waiting. `prepare_and_commit` lasts until it is durable."),
    ] = False,
    roll_for: RollFor = None,
    roll: Annotated[
        float | None, Option(min=1, metavar="SECONDS", help="Add one such roll, after half of the pauses.")
    ] = None,
    rewind: Annotated[
        int | None, Option(min=0, metavar="ROLLOUTS", help="Rewind this many, before the restore.")
    ] = None,
    outside_faults: Annotated[
        bool, Option("--outside-faults", help="Something else harms the cluster: note which workers go.")
    ] = False,
    failing: Failing = None,
    slow: Slow = None,
    dropping: Dropping = None,
    play: Annotated[float | None, Option(min=1, help="Seconds of calls after each.")] = None,
    restores: Annotated[int | None, Option(min=0, max=1, help="Restores before them.")] = None,
    warm: Annotated[float | None, Option(min=1, help="Seconds of calls before the first pause.")] = None,
    ramp: Annotated[float | None, Option(min=0, help="Seconds over which first calls are spread.")] = None,
    audit: Annotated[float | None, Option(min=2, help="Least seconds of rest before a restore.")] = None,
    seed: Seed = None,
    hosts: Hosts = None,
    workers: Workers = None,
    control: Control = None,
    directory: Driven = None,
    config: Config = None,
    urls: Urls = None,
    as_json: Json = False,
) -> None:
    """Time checkpoints, a restore and calls under a load that may come from many machines, and check the run.

    `today` has 4,000 rollouts, `tenfold` 40,000 and `reach` 100,000, with 1, 4 and 8 readers. `heavy` has
    32,000, with prompts of 128,000 tokens, sampling masks and 8 readers. `saturated` has
    64 callers a worker that never wait. Run the same command on every machine, changing only --me. Without
    --machines all of it runs here, and so does the cluster unless one is named. A restore rolls back the
    whole cluster.

    \b
    Examples:
      rollbook drill scale today --hosts 3 --workers 2 --rollouts 800 --checkpoints 3
      rollbook drill scale today --hosts 3 --workers 2 --rollouts 800 --checkpoints 1 --rolling 60
      rollbook drill scale tenfold --hold 20 --config rollbook.toml --machines t,a,b --me a --start 1800000000
    """
    from msgspec import to_builtins
    from msgspec.structs import replace

    from rollbook.drill.report import verdict_lines
    from rollbook.drill.scale.plan import PLANS, rolled
    from rollbook.drill.scale.session import perform
    from rollbook.drill.session import claim_directory

    plan, target = PLANS[name], target_of(directory, config, urls)
    plan = rolled(plan) if roll_for else plan
    rolling = rolling_of(
        plan.settings.rolling, over_s=roll_for, failing=failing, slow=slow, dropping=dropping
    )
    if target and (hosts or control):
        fail("--hosts and --control are for a cluster that the drill starts.", Exit.USAGE)
    if machines or me or start or read_on:
        names = _names(machines)
        if not (me and start and target and len(set(names)) == len(names) > 1):
            fail("Give --me, --start, a cluster, and two or more different --machines.", Exit.USAGE)
        if start < time.time():
            fail(f"--start was {time.time() - start:.0f} s ago.", Exit.USAGE)
        plan = replace(
            plan, machines=names, reading_on=tuple(dict.fromkeys(_names(read_on))), start=start, port=port
        )
    settings = replace(
        plan.settings,
        **given(hosts=hosts, workers=workers, control=control, seed=seed, processes=processes),
        **given(checkpoints=checkpoints, hold_s=hold, play_s=play, restores=restores, rolling=rolling),
        outside_faults=outside_faults,
        go_on=go_on,
    )
    if each:
        settings = replace(settings, early="calls", early_batches=EARLY_BATCHES)
    if name == "saturated":
        all_workers = len(target.urls) if target else settings.hosts * settings.workers
        rollouts = rollouts or CALLERS_PER_WORKER * all_workers
    shape = given(rollouts=rollouts, first_kb=first_kb, last_kb=last_kb, latency_s=latency, think_s=think)
    profile = replace(settings.profile, at_home=routing == "base-url", fails_over=outside_faults, **shape)
    settings = replace(settings, profile=profile)
    plan = replace(plan, settings=settings, **given(warm_s=warm, ramp_s=ramp, audit_s=audit))
    if follow is not None and readers is None:
        readers = max(plan.readers, 1) if follow else 0
    plan = replace(plan, **given(readers=readers, save_to=save_to, roll_s=roll, rewinds=rewind))
    if rolling and (roll or rewind):
        fail("--roll and --rewind go with pauses, and --rolling leaves none.", Exit.USAGE)
    if rewind and (not settings.restores or rewind > settings.profile.rollouts):
        fail("--rewind needs --restores 1, and at least as many --rollouts.", Exit.USAGE)
    with drill_errors():
        result = perform(plan, me, target, claim_directory(out))
    if not result:
        return
    if as_json:
        print_json(to_builtins(result))
    else:
        print("\n".join(f"{figure} {value}" for figure, value in result["figures"].items()), end="\n\n")
        for line in verdict_lines(result["verdicts"], result["failure"], passed=result["passed"]):
            print(plain(line))
    if not result["passed"]:
        raise typer.Exit(Exit.FAILED)
