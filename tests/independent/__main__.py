"""python -m tests.independent --rollbook PATH [--seed N] [--duration S] [--control sqlite|etcd]"""

import argparse
import collections
import contextlib
import importlib
import json
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from rollbook.drill.cluster import shim_environment
from tests.independent.checks import judge
from tests.independent.checks_forks import FORKS
from tests.independent.checks_lives import LIVES
from tests.independent.checks_long import LONG
from tests.independent.checks_mixed import MIXED
from tests.independent.checks_placement import PLACEMENT
from tests.independent.checks_rolls import judge_rolls
from tests.independent.checks_rows import FAILURES, ROWS
from tests.independent.checks_seen import judge_stories
from tests.independent.churn import Churn
from tests.independent.cluster import Cluster
from tests.independent.early import Early, Starved
from tests.independent.engine import Fleet
from tests.independent.forgeries import try_forgeries
from tests.independent.forgeries_rolls import try_forgeries_of_rolls
from tests.independent.forks import Forks
from tests.independent.growth import Growth
from tests.independent.habits import AnyModel
from tests.independent.lives import Lives
from tests.independent.long_rolls import LongRolls
from tests.independent.mixed import Mixed
from tests.independent.model import Model
from tests.independent.probe import Bench
from tests.independent.rolls import Rolls
from tests.independent.telling import Telling
from tests.independent.trainer import Run
from tests.network.rig import private_network
from tests.support.ports import port_block


@contextlib.contextmanager
def running(options, folder, tls=False):
    folder.mkdir()
    with port_block() as port, Model(port + 999) as model:
        cluster = Cluster(
            options.rollbook, folder, port, options.control, model.url, options.hosts, options.workers, tls
        )
        cluster.command += ["--move-mib-s", 16] * (
            options.only in ("churn", "growth")
        )  # So faults meet moves.
        cluster.command += ["--shards", 6] * (options.only == "growth")
        if options.only == "churn" or folder.name == "probes":
            cluster.with_few_shards()
        cluster.hurried = options.hurried
        try:
            cluster.start()
            yield cluster, model
        finally:
            cluster.stop()
            model.shutdown()


def under_faults(options, folder):
    with running(options, folder / "faults", options.tls) as (cluster, model):
        kind = {"churn": Churn, "early": Early, "growth": Growth, "starved": Starved}.get(options.only, Run)
        run = kind(cluster, options.seed, options.agents, options.chat_only, options.pace)
        run.play(options.duration, options.faults)
        record = json.dumps(run.record | {"generations": dict(model.generations)})
    (folder / "record.json").write_text(record)
    return json.loads(record)


def rolls(options, folder):
    network = private_network() if options.cuts else contextlib.nullcontext()
    with network, port_block() as port, Fleet(range(port + 997, port + 1000)) as fleet:
        size = options.hosts, options.workers
        cluster = Cluster(options.rollbook, folder, port, options.control, fleet.urls[0], *size)
        cluster.hurried = options.hurried
        run = (LongRolls if options.only == "long" else Rolls)(
            cluster, fleet, options.seed, options.agents, options.cuts
        )
        try:
            cluster.start()
            run.play(options.duration, options.faults)
        finally:
            cluster.stop()
        (folder / "record.json").write_text(record := json.dumps(run.record | {"pieces": dict(fleet.pieces)}))
    return json.loads(record)


def lives(options, folder):
    network = private_network() if options.cuts else contextlib.nullcontext()
    with network, port_block() as port, AnyModel(port + 999) as model, AnyModel(port + 998) as second:
        size, kind = (options.hosts, options.workers), {"mixed": Mixed, "forks": Forks}.get(options.only)
        cluster = Cluster(options.rollbook, folder, port, options.control, not kind and model.url, *size)
        (folder / "archive").mkdir()
        cluster.command += ["--archive", folder / "archive"]
        cluster.hurried, cluster.env = options.hurried, shim_environment(cluster.dir, segment_kib=128)
        common = cluster, options.seed, options.agents, options.cuts
        run = kind(*common, model, second) if kind else Lives(*common)
        try:
            cluster.start()
            run.play(options.duration, options.faults)
        finally:
            cluster.stop()
            model.shutdown()
            second.shutdown()
        record = json.dumps(run.record | {"generations": model.generations | second.generations})
    (folder / "record.json").write_text(record)
    return json.loads(record)


def stories(options, folder):
    with running(options, folder / "stories") as (cluster, model):
        telling = Telling(cluster, model, options.seed, options.stories)
        telling.play(options.rounds)
    (folder / "stories.json").write_text(record := json.dumps(telling.record))
    return judge_stories(json.loads(record))


def line_by_line(options, folder):
    for module in (
        "calls",
        "control",
        "edges",
        "limits",
        "operation",
        "draining",
        "archives",
        "retention",
        "disks",
        "overtaking",
        "seen",
        "batches",
        "barrier",
        "stale",
        "engines",
        "crowds",
        "rolling",
        "saved",
        "redirects",
        "going_on",
        "histories",
        "jobs",
        "retiring",
    ):
        importlib.import_module(f"tests.independent.probe_{module}")
    with running(options, folder / "probes") as (cluster, model):
        return Bench(cluster, model).run(options.chat_only, options.probes)


def describe(record):
    outcomes = collections.Counter(
        c["final"].get("reason") or c["final"].get("state") for c in record["checkpoints"] if "final" in c
    )
    print(", ".join(f"{len(record[key])} {key}" for key in ("attempts", "faults", "timelines", "moves")))
    print(f"checkpoints: {dict(outcomes)}")
    print(f"redirected: {dict(collections.Counter(a['hops'] for a in record['attempts'] if 'hops' in a))}")
    faults = [f for f in record["faults"] if f["phase"] != "copying its disk"]
    transfers = [move[verb] for move in record["moves"] for verb in ("save", "load")]
    struck = sum(t["began"] < f["struck"] < t["ended"] for t in transfers for f in record["faults"])
    print(f"faults that struck during a save or a load: {struck}")
    if record["deletions"]:
        amid = sum(
            any(c["began"] < f["struck"] < c.get("ended", 0) for c in record["changes"]) for f in faults
        )
        near = sum(any(abs(d["at"] - f["struck"]) < 3 for d in record["drops"]) for f in faults)
        print(f"{sum(len(d.get('gone', ())) for d in record['deletions'])} rollouts deleted, ", end="")
        print(f"{len(record['changes'])} changes of hosts, {len(record['drops'])} segments dropped")
        print(f"of {len(faults)} faults, {amid} struck in a change of hosts and {near} within 3 s of a drop")
        print(f"MiB on a host at most, and in a copy once all was deleted: {record.get('disk')}")
    print(f"the checker's longest stall: {max((b - a for a, b in record['stalls']), default=0):.1f} s")


def describe_rolls(record):
    print(", ".join(f"{len(record[key])} {key}" for key in ("attempts", "faults", "timelines", "moves")))
    ends = (("roll" if c["rolling"] else "pause", c["final"].get("state")) for c in record["checkpoints"])
    holds = (hold["state"] for c in record["checkpoints"] if c["rolling"] for hold in c["holds"])
    pieces = (piece["finish"] for piece in record["pieces"].values())
    for name, words in {"checkpoints": map(" ".join, ends), "holds": holds, "pieces": pieces}.items():
        print(f"{name}: {dict(collections.Counter(words))}")


def describe_lives(record):
    print(", ".join(f"{len(record[key])} {key}" for key in ("attempts", "faults", "timelines", "endings")))
    spans = (span for e in record["endings"] for sample in e.get("samples") or () for span in sample["spans"])
    tallies = {
        "rewinds": (told["state"] for r in record["rewinds"] for told in r["answer"]["rollouts"]),
        "forks": (state for fork in record.get("forks", ()) for state in fork["told"].values()),
        "proofs": (span["proof"] for span in spans if span["trained"]),
        "errors": (a["code"] for a in record["attempts"] if a["code"]),
    }
    for name, words in tallies.items():
        if counts := dict(collections.Counter(words)):
            print(f"{name}: {counts}")
    print(f"bytes lost in each power cut: {[f['lost_bytes'] for f in record['faults'] if 'lost_bytes' in f]}")


def report(verdicts):
    for name, (cases, violations) in verdicts.items():
        word = "BROKEN" if violations else "kept" if cases else "untried"
        print(f"{word:8}{len(violations):5} of {cases:<7}{name}")
        for violation in violations[:6]:
            print(f"{'':10}{str(violation)[:1100]}")


def main(arguments=None):
    parser = argparse.ArgumentParser(description="Checks rollbook's promises from outside.")
    parser.add_argument("--rollbook", default=str(Path(sys.executable).with_name("rollbook")))
    parser.add_argument("--seed", type=int, default=1, help="fixes the faults and choices, not the timing")
    parser.add_argument(
        "--duration", type=float, default=180, help="seconds of faults; from 120, the trainer dies too"
    )
    parser.add_argument(
        "--control", choices=["sqlite", "etcd"], default="sqlite", help="etcd must be on PATH"
    )
    parser.add_argument("--tls", action="store_true", help="run the faults over HTTPS, and TLS between hosts")
    parser.add_argument(
        "--hurried", action="store_true", help="tiny segments, and idle rollouts put away at once"
    )
    parser.add_argument(
        "--cuts", action="store_true", help="cut hosts off amid rolls, in a private network; needs root"
    )
    parser.add_argument("--hosts", type=int, default=3)
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--agents", type=int, default=24)
    parser.add_argument(
        "--chat-only", action="store_true", help="skip the other dialects, samples and weights"
    )
    parser.add_argument("--faults", default="", metavar="REGEX", help="as in 'freeze worker / before'")
    parser.add_argument("--probes", default="", metavar="REGEX", help="by name")
    parser.add_argument("--pace", type=float, default=1, help="scales the agents' and the model's delays")
    parser.add_argument(
        "--only",
        choices=[
            "faults",
            "api",
            "stories",
            "churn",
            "rolls",
            "long",
            "lives",
            "mixed",
            "forks",
            "early",
            "growth",
            "starved",
        ],
        help="churn: faults amid deletions and changes of hosts; rolls: amid rolling checkpoints and aborts; "
        "lives: amid rewinds, old agents and power cuts; long: rolls with safe points, long holds and saved "
        "tokens; mixed: lives with a judge, budgets, ranks, racks and quarantine; "
        "forks: lives on two model servers, with children and deleted parents; "
        "early: faults with a trainer that waits for no client; "
        "growth: that and churn, from --hosts 1 to three and back; "
        "starved: early, with processes and hosts that get little CPU",
    )
    parser.add_argument("--stories", type=int, default=80, help="how many are live at once")
    parser.add_argument("--rounds", type=int, default=9, help="checkpoints that the stories go through")
    parser.add_argument("--recheck", type=Path, metavar="RECORD", help="judge a saved record.json again")
    options = parser.parse_args(arguments)
    folder, verdicts = None, {}
    if options.recheck:
        record = json.loads(options.recheck.read_text())
    else:
        folder = Path(tempfile.mkdtemp(prefix=f"rollbook-check-{options.seed}-"))
        verdicts = line_by_line(options, folder) if options.only in (None, "api") else {}
        verdicts |= stories(options, folder) if options.only in (None, "stories") else {}
        plays = {"rolls": rolls, "long": rolls, "lives": lives, "mixed": lives, "forks": lives}
        play = plays.get(options.only, under_faults)
        record = play(options, folder) if options.only not in ("api", "stories") else None
    if record and "rewinds" in record:
        describe_lives(record)
        more = [MIXED] * ("starts" in record) + [FORKS, PLACEMENT, FAILURES] * ("forks" in record)
        for checklist in (LIVES, ROWS, *more):
            verdicts |= checklist.judge(record)
    elif record and "pieces" in record:
        describe_rolls(record)
        verdicts = judge_rolls(record)
        verdicts["the checker notices planted violations"] = try_forgeries_of_rolls(record, verdicts)
        verdicts |= ROWS.judge(record) | (LONG.judge(record) if "save_every" in record else {})
    elif record:
        describe(record)
        verdicts = judge(record) | verdicts
        verdicts["the checker notices planted violations"] = try_forgeries(record, verdicts)
    report(verdicts)
    broken = any(violations for _, violations in verdicts.values())
    if folder and broken:
        print(f"The record and the cluster's logs are in {folder}")
    elif folder:
        shutil.rmtree(folder)
    return int(broken)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is stopped.
    sys.exit(main())
