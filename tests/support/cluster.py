"""A real cluster, started with `rollbook up` and reached only as a user would reach it."""

import itertools
import json
import os
import signal
import subprocess
import sys
from contextlib import contextmanager, suppress
from http.client import HTTPException
from pathlib import Path

from tests.support.http import TRUSTED, bearer, fetch
from tests.support.ports import port_block
from tests.support.waiting import PATIENCE_S, until

ROLLBOOK = str(Path(sys.executable).with_name("rollbook"))
CONTROL_STORES = ["sqlite", "etcd"]
SHARDS = 24
"""What a cluster of up to twelve hosts has by default."""


def health(worker):
    """What a worker that can serve says of itself, or None."""
    with suppress(OSError, HTTPException):
        answer = fetch("GET", f"{worker}/healthz")
        return answer.json if answer.status == 200 else None
    return None


class Host:
    def __init__(self, entry):
        self.name, self.pid, self.workers = entry["name"], entry["pid"], entry["workers"]
        self.dir, self._command = Path(entry["dir"]), entry["command"]
        self.state = "running"
        self._revived = None

    def freeze(self):
        self._signal(signal.SIGSTOP, "frozen")

    def thaw(self):
        self._signal(signal.SIGCONT, "running")

    def kill(self):
        self._signal(signal.SIGKILL, "dead")
        if self._revived:
            self._revived.wait()

    def restart(self):
        assert self.state == "dead"
        self._revived = subprocess.Popen(self._command, stdin=subprocess.DEVNULL, start_new_session=True)
        self.pid, self.state = self._revived.pid, "running"

    def hand_back(self):
        """Leaves nothing that `up` could not stop: it does not know a host that a test restarted."""
        if self._revived and self.state != "dead":
            self.kill()
        elif self.state == "frozen":
            self.thaw()

    def _signal(self, number, state):
        os.killpg(self.pid, number)
        self.state = state


class Cluster:
    def __init__(self, directory, options):
        self.dir = Path(directory)
        self.hosts = []
        self.token = None
        self._command = [ROLLBOOK, "up", "--dir", str(self.dir)]
        self.add_options(*options)
        self._log = self.dir.with_name(f"{self.dir.name}.log")
        self._up = None
        self._turn = itertools.count()

    def add_options(self, *options):
        """For the next start."""
        self._command += map(str, options)

    def start(self):
        described = self.dir / "cluster.json"
        described.unlink(missing_ok=True)
        with open(self._log, "ab") as log:
            self._up = subprocess.Popen(self._command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        until(lambda: described.exists() or self._up.poll() is not None, self.logs, 2 * PATIENCE_S)
        assert self._up.poll() is None, self.logs()
        description = json.loads(described.read_text())
        if "ca" in description:
            TRUSTED.load_verify_locations(description["ca"])
        self.token, self.hosts = description["token"], [Host(entry) for entry in description["hosts"]]

    def stop(self):
        for host in self.hosts:
            host.hand_back()
        self.hosts = []
        if self._up:
            self._up.terminate()
            self._up.wait(PATIENCE_S)

    def logs(self):
        files = [self._log, *sorted(self.dir.glob("*/*.log"))]
        return "".join(f"\n--- {file}\n{file.read_text(errors='replace')[-3000:]}" for file in files)

    @property
    def workers(self):
        """Those of the running hosts, with neighbours on different hosts."""
        running = [host.workers for host in self.hosts if host.state == "running"]
        return [worker for across in zip(*running, strict=True) for worker in across]

    def next_worker(self):
        """A different one each time, so that every test also shows that any worker serves any request."""
        return self.workers[next(self._turn) % len(self.workers)]

    def kill_worker(self, worker):
        """Returns once its host has replaced it."""
        pid = until(lambda: health(worker), f"{worker} to be healthy")["pid"]
        os.kill(pid, signal.SIGKILL)
        until(lambda: (health(worker) or {"pid": pid})["pid"] != pid, f"{worker} to be restarted")

    def forget_faults(self):
        """Tests share clusters, and one test's faults must not count toward a quarantine in the next."""
        for host in self.hosts:
            self.post(f"/v1/hosts/{host.name}/release").ok()

    def wait_until_healthy(self):
        until(lambda: all(map(health, self.workers)), lambda: f"healthy workers{self.logs()}")

    def request(self, method, path, body=None, *, at=None):
        """A control request. Tests share clusters, so one that names no timeline is for the present one."""
        answer = self.request_as_given(method, path, body, at=at)
        named = "timeline=" in path or (isinstance(body, dict) and body.get("timeline"))
        if answer.status == 410 and b"names no `timeline`" in answer.body and not named:
            present = self.get("/v1/timeline", at=at).ok()["timeline"]
            return self.request_as_given(
                method, f"{path}{'&' if '?' in path else '?'}timeline={present}", body, at=at
            )
        return answer

    def request_as_given(self, method, path, body=None, *, at=None, headers=None):
        """It is repeated while the answer is 503, which means "ask again"."""
        answers, headers = [], bearer(self.token) | (headers or {})

        def settled():
            answers.append(fetch(method, (at or self.next_worker()) + path, body, headers))
            return answers[-1].status != 503

        until(settled, lambda: f"{method} {path}, which answers {answers[-1]}")
        return answers[-1]

    def get(self, path, *, at=None):
        return self.request("GET", path, at=at)

    def post(self, path, *, at=None, **body):
        return self.request("POST", path, body or None, at=at)

    def status(self):
        return self.get("/v1/status").ok()

    def wait_for_calls(self, stage, count):
        """Until so many calls are `queued`, `generating`, `held` or `sending`, over all workers."""
        until(
            lambda: sum(worker.get(stage) or 0 for worker in self.status()["workers"]) == count,
            lambda: f"{count} {stage} calls: {self.status()['workers']}",
        )


@contextmanager
def running_cluster(directory, *, control="sqlite", hosts=3, workers=2, upstreams=(), options=()):
    """It has the settings that users get. A test names another in `options` only if that is its subject."""
    with port_block() as port:
        options = ["--port", port, "--control", control, "--hosts", hosts, "--workers", workers, *options]
        cluster = Cluster(directory, [*options, *(f"--upstream={url}" for url in upstreams)])
        try:
            cluster.start()
            yield cluster
        finally:
            cluster.stop()
