# /// script
# dependencies = ["matplotlib>=3.8"]
# ///
"""Draws stall against rollouts, and throughput against hosts, from the results of `rollbook drill scale`."""

import argparse
import json
import sys
from collections import defaultdict
from pathlib import Path
from statistics import fmean

from matplotlib import rcParams
from matplotlib.figure import Figure


def stall(axes, runs: list[dict]) -> None:
    runs = sorted(runs, key=lambda run: run["rollouts"])
    for shift, figure in (-0.2, "median"), (0.2, "worst"):
        seconds = [run[f"stall_{figure}_ms"] / 1000 for run in runs]
        axes.bar_label(
            axes.bar([at + shift for at in range(len(runs))], seconds, 0.4, label=figure), fmt="%.1f"
        )
    sizes = [f"{run['rollouts']:,.0f}" + ("" if run["passed"] else "\n(failed a check)") for run in runs]
    axes.set_xticks(range(len(runs)), sizes)
    axes.set(title="The stall that a checkpoint adds", xlabel="rollouts", ylabel="seconds")


def throughput(axes, runs: list[dict]) -> None:
    """Machines differ in speed, so give it runs that use every machine once at each size."""
    rates = defaultdict(list)
    for run in sorted(runs, key=lambda run: run["hosts"]):
        rates[run["hosts"]].append(run["calls_per_s"])
    hosts, means = list(rates), [fmean(each) for each in rates.values()]
    axes.plot(hosts, [means[0] * count / hosts[0] for count in hosts], ":", color="grey", label="linear")
    axes.plot(hosts, means, "o-", label="measured")
    axes.set(title="Throughput at saturation", xlabel="hosts", ylabel="calls a second", xticks=hosts)
    axes.set_xlim(left=0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", nargs="+", type=Path, help="result.json files")
    parser.add_argument(
        "--out", type=Path, default=Path(), help="the folder for stall.svg and throughput.svg"
    )
    options = parser.parse_args()

    rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "rollbook"})
    runs = defaultdict(list)
    for path in options.results:
        result = json.loads(path.read_text())
        if not result["passed"] and result["name"] == "saturated":
            sys.exit(f"{path} is of a run that did not pass its checks.")
        result["figures"]["passed"] = result["passed"]
        runs[throughput if result["name"] == "saturated" else stall].append(result["figures"])
    options.out.mkdir(parents=True, exist_ok=True)
    for draw, figures in runs.items():
        figure = Figure(figsize=(6.4, 3.8), layout="constrained")
        axes = figure.subplots()
        draw(axes, figures)
        axes.set_ylim(bottom=0)
        axes.grid(alpha=0.3)
        axes.legend()
        figure.savefig(path := options.out / f"{draw.__name__}.svg", metadata={"Date": None})
        print(path)


if __name__ == "__main__":
    main()
