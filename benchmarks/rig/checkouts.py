"""Configuring and starting any checkout of rollbook, through its file and its command line."""

import ctypes
import gc
import http.client
import json
import math
import multiprocessing
import os
import random
import re
import secrets
import signal
import subprocess
import sys
import time
from collections import Counter
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.parse import urlsplit
from zlib import crc32

import msgspec

from rig import text
from rig.agents import HEAVY_KINDS
from rig.events import Events
from rig.model import Model
from rollbook.config import load
from rollbook.core.cluster.placement import shard_of
from rollbook.drill import processes
from rollbook.host import certificates

BENCHMARKS = Path(__file__).resolve().parents[1]
ROUTINGS = "base-url", "random"
_PR_SET_PDEATHSIG = 1


def configure(folder, kind, sites, model_port, **settings):
    """Writes rollbook.toml, and returns what is in it. `sites` has each host's address and first port."""
    engine = {} if kind == "chat" else {"model": "stub", "sampling": {"temperature": 1.0, "top_p": 1.0}}
    if kind in HEAVY_KINDS:
        engine["sampling"] |= {"top_p": 0.95, "top_k": 50}
    if kind.endswith("token-in"):
        apart(text.write_tokenizer, folder / "tokenizer").join()  # Its threads would not survive a fork.
        engine |= {"tokenizer": "tokenizer", "renderer": "qwen3"}
    hosts = [
        {"name": name, "address": at[0], "port": at[1], "dir": f"data/{name}"} for name, at in sites.items()
    ]
    config = {"token": secrets.token_hex(24), "upstreams": [f"http://127.0.0.1:{model_port}/v1"]}
    config["https"] = False
    config |= {"hosts": hosts, "engine": engine, **settings}
    (folder / "rollbook.toml").touch(0o600)
    (folder / "rollbook.toml").write_bytes(msgspec.toml.encode(config))
    return config


def on_loopback(folder, kind, port, *, tls=False, **more):
    """Three hosts of one worker and one keeper, on 31 ports. The model has the last."""
    sites = {f"h{number}": ("127.0.0.1", port + 10 * number) for number in range(3)}
    settings = {
        "workers": 1,
        "keepers": 1,
        "listen": "127.0.0.1",
        "control": "sqlite",
        "sqlite": "control.db",
        **more,
    }
    config = configure(folder, kind, sites, port + 30, **settings, **({"certificates": "tls"} if tls else {}))
    if tls:
        certificates.issue(load(folder / "rollbook.toml"))
    return config


def workers_of(config):
    return [
        (host["address"], host["port"] + at) for host in config["hosts"] for at in range(config["workers"])
    ]


def tokenizer_of(config, folder):
    return folder / "tokenizer" if "tokenizer" in config["engine"] else None


def python_of(checkout):
    """A checkout with no environment of its own borrows this one, with its native module."""
    own = Path(checkout, ".venv/bin/python").absolute()
    return str(own) if own.exists() else sys.executable


def environment(checkout, *paths):
    if not (source := Path(checkout, "src").resolve()).is_dir():
        sys.exit(f"{checkout} is not a checkout of rollbook.")
    return os.environ | {"PYTHONPATH": os.pathsep.join(map(str, [source, *paths]))}


def _die_with_parent():
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))


def apart(work, *arguments):
    """Runs it in a fork."""
    process = multiprocessing.get_context("fork").Process(
        target=lambda: (_die_with_parent(), gc.disable(), work(*arguments))
    )
    process.start()
    return process


@contextmanager
def running(command, **options):
    process = subprocess.Popen(command, preexec_fn=_die_with_parent, process_group=0, **options)
    try:
        yield process
    finally:
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def node(checkout, folder, host, out, first=()):
    """Its log is OUT/node.log. `first` has lines of Python for its workers and keepers to start with."""
    out.mkdir(parents=True, exist_ok=True)
    ours = "if {'rollbook.server.worker', 'rollbook.server.keeper'} & set(sys.orig_argv):"
    lines = [f"import sys\n{ours}", f"sys.path.append({str(BENCHMARKS)!r})", *first]
    (out / "sitecustomize.py").write_text("\n    ".join(lines))
    words = ["node", "--config", folder / "rollbook.toml", "--host", host, "--log", out / "node.log"]
    return running([python_of(checkout), "-m", "rollbook", *words], env=environment(checkout, out))


def kill(node):
    """With all its processes, as a crash of its host would."""
    family = [each.pid for each in processes.family(node.pid)]
    for pid in family:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    node.wait()
    time.sleep(0.5)  # Until their ports and locks are free.


@contextmanager
def model(config, folder, traffic, last=math.inf):
    def serve():
        first, *others = (urlsplit(url).port for url in config["upstreams"])
        served = Model(events := Events(), first, traffic, tokenizer_of(config, folder), last)
        for port in others:
            served.listen(port)
        events.run(math.inf)

    process = apart(serve)
    try:
        yield process
    finally:
        process.kill()


def router(config, routing, spare=0):
    """`base-url` keeps a rollout with one worker, on the host that leads its shard."""
    workers, hosts, each = workers_of(config), len(config["hosts"]), config["workers"]
    if spare:  # Its rollouts go to all the others.
        usual, others = router(config, routing), workers[1:]
        return lambda name: to if (to := usual(name)) != workers[0] else random.Random(name).choice(others)
    if routing == "random":
        return lambda _: random.choice(workers)
    return lambda name: workers[shard_of(name, 2 * hosts) % hosts * each + crc32(name.encode()) % each]


def home_router(config):
    """As `base_url` would choose now."""
    workers, each = workers_of(config), config["workers"]
    homes = json.loads(ask(random.choice(workers), config["token"], "GET", "/v1/timeline")[1])["homes"]
    firsts = [((url := urlsplit(home[0])).hostname, url.port) for home in homes]

    def route(name):
        address, port = firsts[shard_of(name, len(firsts))]
        return address, port + crc32(name.encode()) % each

    return route


def with_shards(shards):
    return [f"import rig.internals; rig.internals.set_shards({shards})"] if shards else []


def ask(worker, token, method, path, body=None):
    connection = http.client.HTTPConnection(*worker, timeout=600)
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    connection.request(method, path, None if body is None else json.dumps(body).encode(), headers)
    with connection.getresponse() as answer:
        return answer.status, answer.read()


def until_healthy(config):
    deadline, waited_for = time.time() + 90, workers_of(config)
    while waited_for:
        with suppress(OSError):
            if ask(waited_for[-1], config["token"], "GET", "/healthz")[0] == 200:
                waited_for.pop()
                continue
        if time.time() > deadline:
            sys.exit(f"The worker at {waited_for[-1]} did not start.")
        time.sleep(0.1)


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def require_no_traceback(folder):
    for log in folder.glob("*/node.log"):
        if found := re.search(
            "(?s)(Traceback|Error in sitecustomize).{,4000}", log.read_text(errors="replace")
        ):
            sys.exit(f"{log}:\n{found[0]}")


def usage(pid):
    """Seconds of CPU and context switches of a process's family, as `worker.cpu_s` and the like."""
    found = Counter()
    for process in processes.family(pid):
        for task in Path(f"/proc/{process.pid}/task").glob("*"):
            with suppress(OSError):
                ns, _, switches = map(int, (task / "schedstat").read_text().split())
                found.update({f"{process.kind}.cpu_s": ns / 1e9, f"{process.kind}.switches": switches})
    return found


def quantile_ms(seconds, share):
    return 1000 * sorted(seconds)[int(share * (len(seconds) - 1))] if seconds else float("nan")


def require_one_line(worker, token, rollout):
    """A cluster that did not take these calls for continuations would be doing other work."""
    _, listed = ask(worker, token, "GET", f"/v1/rollouts/{rollout}/samples")
    if (end := json.loads(listed.splitlines()[-1])).get("count") != 1:
        sys.exit(f"The calls of {rollout} do not make one sample: {end}")
