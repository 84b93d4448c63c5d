"""CPU a call of token-in mode and of skycap, saturated, in turn, with the rigs' load and tokenizer.

    uv run --python 3.13 --with ../SkyRL/skycap benchmarks/beside_skycap.py --kb 128

Rollbook's figure counts every process and three synced copies. skycap is one process, on uvloop, that keeps
its calls in memory. Its trajectories are made beforehand, and never finished or written.
"""

import argparse
import json
import tempfile
import time
from contextlib import ExitStack
from itertools import product
from pathlib import Path

import uvloop
from aiohttp import web
from rig import checkouts, text
from rig.agents import Crowd, Traffic
from rig.events import Events

from rollbook.drill.cluster import free_ports

SIZES = {128: (96, 160, 33), 4: (0.5, 5, 2)}
"""The KB of the first and the last history, and the turns between. The tools add 3 KB."""
WARM_S, EPISODES = 2, 2000


def serve_skycap(config, folder, callers):
    from renderers.base import MODEL_RENDERER_MAP
    from skycap import cli
    from skycap.trajectory import Trajectory

    tokenizer, engine = str(folder / "tokenizer"), config["upstreams"][0].removesuffix("/v1")
    MODEL_RENDERER_MAP[tokenizer] = "qwen3"
    words = ["serve", "--mode=tokens", f"--upstream-url={engine}", f"--tokenizer={tokenizer}"]
    server = cli.build_server(cli.build_parser().parse_args([*words, "--max-model-len=4194304"]))
    for name in (f"r{slot}-{number}" for slot in range(callers) for number in range(EPISODES // callers)):
        server.trajectories[name] = Trajectory(id=name, meta={}, capture=server.backend.describe())
    app = server.app()
    [call] = (each for each in app.router.routes() if each.resource.canonical.endswith("/chat/completions"))
    app.router.add_post("/r/{id}/v1/chat/completions", call.handler)
    host, port = checkouts.workers_of(config)[0]
    web.run_app(app, host=host, port=port, access_log=None, print=None, loop=uvloop.new_event_loop())


def cpu_ms(gateway, callers, options):
    """`callers` are for each process that serves calls."""
    traffic = Traffic("token-in", *SIZES[options.kb], generation_s=0, think_s=0, streamed=0, reconnect=0)
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="beside-")))
        config = checkouts.on_loopback(folder, "token-in", free_ports(31))
        stack.enter_context(checkouts.model(config, folder, traffic))
        if gateway == "skycap":
            del config["hosts"][1:]
            servers = [checkouts.apart(serve_skycap, config, folder, callers)]
            stack.callback(servers[0].kill)
        else:
            names = [host["name"] for host in config["hosts"]]
            servers = [stack.enter_context(checkouts.node(gateway, folder, n, folder / n)) for n in names]
        checkouts.until_healthy(config)
        route, events = checkouts.router(config, "base-url"), Events()
        crowd = Crowd(events, traffic, range(callers * len(servers)), route, config["token"])
        stack.callback(crowd.stop)
        crowd.start(time.time(), WARM_S / 3)

        def totals(after_s):
            events.run(time.time() + after_s)
            usage = (item for each in servers for item in checkouts.usage(each.pid).items())
            return sum(spent for name, spent in usage if name.endswith(".cpu_s")), len(crowd.calls)

        while len(crowd.calls) < 2 * len(crowd.agents):  # Each one's first call is rendered whole.
            totals(0.1)
        before, after = totals(WARM_S), totals(options.seconds)
        assert not (errors := {call.error for call in crowd.calls if call.error}), errors
        worker, rollout = checkouts.workers_of(config)[0], "r1-0"
        if gateway == "skycap":
            stored = json.dumps(json.loads(checkouts.ask(worker, "", "GET", f"/trajectories/{rollout}")[1]))
            assert '"bridged": true' in stored and '"bridged": false' not in stored
        else:
            checkouts.require_one_line(worker, config["token"], rollout)
    return 1000 * (after[0] - before[0]) / (after[1] - before[1])


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("gateways", nargs="*", default=[".", "skycap"], help="checkouts, or skycap")
    parser.add_argument("--kb", type=int, choices=SIZES, default=128)
    parser.add_argument("--callers", type=int, nargs="+", default=[4, 16])
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=4)
    options = parser.parse_args()
    text.TOOL_CALL = text.TOOL_CALL.replace(b": ", b":")  # skycap knows a reply only in its own spelling.
    for _, callers, gateway in product(range(options.rounds), options.callers, options.gateways):
        print(f"{gateway:10} {callers:3} callers {cpu_ms(gateway, callers, options):6.2f} ms", flush=True)


if __name__ == "__main__":
    main()
