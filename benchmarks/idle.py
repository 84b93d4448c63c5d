"""What a host's workers and keepers take with no calls, for several checkouts at the same moment.

python benchmarks/idle.py ../old .
"""

import argparse
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

from rig import checkouts
from rig.agents import Traffic

from rollbook.config import load
from rollbook.drill.cluster import free_ports
from rollbook.host import certificates

HOSTS, PORTS = 3, 20
WARM_S = 30
"""By then every worker has connected to every other."""
SETTINGS = {"workers": 4, "keepers": 2, "listen": "127.0.0.1", "control": "sqlite", "sqlite": "control.db"}


def start(checkout, stack):
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="idle-")))
    port = free_ports(HOSTS * PORTS + 1)
    sites = {f"h{number}": ("127.0.0.1", port + PORTS * number) for number in range(HOSTS)}
    config = checkouts.configure(folder, "chat", sites, port + HOSTS * PORTS, certificates="tls", **SETTINGS)
    certificates.issue(load(folder / "rollbook.toml"))
    stack.enter_context(checkouts.model(config, folder, Traffic()))
    nodes = [stack.enter_context(checkouts.node(checkout, folder, host, folder / host)) for host in sites]
    checkouts.until_healthy(config)
    stack.callback(checkouts.require_no_traceback, folder)
    return lambda: sum((checkouts.usage(node.pid) for node in nodes), Counter())


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("checkouts", nargs="+", type=Path)
    parser.add_argument("--seconds", type=float, default=12)
    options = parser.parse_args()
    with ExitStack() as stack:
        usages = {each.name: start(each, stack) for each in map(Path.resolve, options.checkouts)}
        time.sleep(WARM_S)
        before = {name: usage() for name, usage in usages.items()}
        time.sleep(options.seconds)
        spent = {name: usage() - before[name] for name, usage in usages.items()}
    print(f"{'For a host, each second':24} workers' ms    switches keepers' ms    switches")
    for name, each in spent.items():
        totals = [
            scale * each[f"{kind}.{figure}"]
            for kind in ("worker", "keeper")
            for figure, scale in (("cpu_s", 1000), ("switches", 1))
        ]
        print(f"{name:24}", *(f"{total / HOSTS / options.seconds:11.1f}" for total in totals))


if __name__ == "__main__":
    main()
