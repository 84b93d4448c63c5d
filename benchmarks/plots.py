# /// script
# dependencies = ["matplotlib>=3.8"]
# ///
"""Draws stall against load, and throughput against hosts, from the results of `rollbook drill scale`."""

import argparse
import json
import sys
from collections import defaultdict
from pathlib import Path
from statistics import fmean

from matplotlib import rcParams
from matplotlib.figure import Figure


def stall(axes, runs: list[dict]) -> None:
    series = defaultdict(list)
    for run in sorted(runs, key=lambda run: run["calls_per_s"]):
        series[run["where"], run["hold_s"]].append((run["calls_per_s"], run["stall_worst_ms"]))
    for (where, hold_s), points in sorted(series.items()):
        axes.plot(*zip(*points, strict=True), "s" if hold_s else "o-", label=f"{where}, {hold_s:g} s hold")
    axes.set(title="The worst stall of each run", xlabel="calls a second", ylabel="ms")


def throughput(axes, runs: list[dict]) -> None:
    """Machines differ in speed, so give it runs that use every machine once at each size."""
    rates = defaultdict(list)
    for run in sorted(runs, key=lambda run: run["hosts"]):
        rates[run["hosts"]].append(run["calls_per_s"])
    hosts, means = list(rates), [fmean(each) for each in rates.values()]
    axes.plot(hosts, [means[0] * count / hosts[0] for count in hosts], ":", color="grey", label="linear")
    axes.plot(hosts, means, "o-", label="measured")
    axes.set(title="Throughput at saturation", xlabel="hosts", ylabel="calls a second", xticks=hosts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", nargs="*", type=Path, help="result.json files from one machine")
    parser.add_argument("--separate", nargs="+", type=Path, default=[], help="those from separate machines")
    parser.add_argument(
        "--out", type=Path, default=Path(), help="the folder for stall.svg and throughput.svg"
    )
    options = parser.parse_args()

    rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "rollbook"})
    runs = defaultdict(list)
    for path in options.results + options.separate:
        result = json.loads(path.read_text())
        if not result["passed"]:
            sys.exit(f"{path} is of a run that did not pass its checks.")
        result["figures"]["where"] = "separate machines" if path in options.separate else "one machine"
        runs[throughput if result["name"] == "saturated" else stall].append(result["figures"])
    options.out.mkdir(parents=True, exist_ok=True)
    for draw, figures in runs.items():
        figure = Figure(figsize=(6.4, 3.8), layout="constrained")
        axes = figure.subplots()
        draw(axes, figures)
        axes.set_xlim(left=0)
        axes.set_ylim(bottom=0)
        axes.grid(alpha=0.3)
        axes.legend()
        figure.savefig(path := options.out / f"{draw.__name__}.svg", metadata={"Date": None})
        print(path)


if __name__ == "__main__":
    main()
