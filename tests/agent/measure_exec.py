"""What `rollbook exec` adds to a 128 KB call, and its memory.

python -m tests.agent.measure_exec [PYTHON...]
"""

import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from http.client import HTTPConnection, HTTPSConnection
from pathlib import Path

from rollbook import Rollbook
from rollbook.cli.launch import SOURCE
from tests.support.cluster import running_cluster
from tests.support.http import TRUSTED, bearer

CALLS = 200


def call(connection, key):
    body = json.dumps({"model": "m", "messages": [{"role": "user", "content": os.urandom(2**16).hex()}]})
    began = time.perf_counter()
    connection.request("POST", "/r/r/v1/chat/completions", body.encode(), bearer(key))
    assert json.load(connection.getresponse())["id"]
    return 1000 * (time.perf_counter() - began)


def connect(url):
    secure, host = url.startswith("https"), url.split("/")[2]
    return HTTPSConnection(host, context=TRUSTED) if secure else HTTPConnection(host)


def measure(book, python):
    key = book.key("r")
    env = {"ROLLOUT_URL": f"{book.urls[0]}/r/r", "ROLLOUT_KEY": key, "ROLLBOOK_CA": book.ca or ""}
    command = [python, "-IS", SOURCE, "/bin/sh", "-c", "echo $ROLLOUT_URL; read _"]
    with subprocess.Popen(
        command, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as agent:
        ways = connect(book.urls[0]), connect(agent.stdout.readline())
        direct, relayed = zip(*([call(each, key) for each in ways] for _ in range(CALLS)), strict=True)
        relay = Path(f"/proc/{int(subprocess.check_output(['ps', '-o', 'pid=', '--ppid', str(agent.pid)]))}")
        kib = {
            row.split(":")[0]: int(row.split()[1])
            for row in (relay / "smaps_rollup").read_text().splitlines()[1:]
        }
        ticks = sum(map(int, (relay / "stat").read_text().split()[13:15]))
    print(
        f"{book.urls[0].split(':')[0]} {python}: {statistics.median(direct):.1f} ms direct, "
        f"{statistics.median(relayed):.1f} ms relayed, {10 * ticks / CALLS:.1f} ms of CPU, "
        f"{kib['Private_Dirty'] / 1024:.1f} MiB private, {kib['Rss'] / 1024:.1f} MiB resident"
    )


if __name__ == "__main__":
    for secure in [], ["--tls"]:
        options = [*secure, "--stub-args", "--latency 0 --latency-p99 0"]
        for python in sys.argv[1:] or [sys.executable]:
            with (
                tempfile.TemporaryDirectory() as folder,
                running_cluster(f"{folder}/run", workers=1, options=options) as cluster,
            ):
                measure(Rollbook.from_dir(cluster.dir), python)
