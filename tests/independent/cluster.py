"""Runs `rollbook up`, asks it things as a trainer would, and signals only the processes that belong to it."""

import contextlib
import hmac
import json
import os
import random
import re
import secrets
import shutil
import signal
import ssl
import subprocess
import time
from pathlib import Path

from tests.independent.wire import PATHS, Exchange


class Stuck(Exception):
    """The cluster did not do something that it must, however long we waited."""


def until(condition, what, seconds=120):
    deadline = time.time() + seconds
    while not (value := condition()):
        if time.time() > deadline:
            raise Stuck(f"{what}: not within {seconds} s")
        time.sleep(0.1)
    return value


def send_signal(pid, number):
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, number)


def processes():
    """(pid, process group, arguments) of every live process."""
    for entry in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            state, _, group = (entry / "stat").read_text().rpartition(")")[2].split()[:3]
            if state != "Z":
                yield int(entry.name), int(group), (entry / "cmdline").read_text(errors="replace")


class Cluster:
    def __init__(self, program, folder, port, control, upstream, hosts=3, workers=2, tls=False):
        self.folder, self.dir, self.revived = folder, folder / "cluster", []
        self.command = [program, "up", "--dir", self.dir, "--port", port, "--control", control]
        self.command += ["--upstream", upstream] * bool(upstream) + ["--tls"] * tls
        self.size, self.hosts, self.up = (hosts, workers), [], None
        self.draining, self.wrapper, self.hurried, self.env = [], [], False, {}

    def with_few_shards(self):
        """So that each gets enough calls to be compacted. Otherwise it has the default number."""
        self.command += ["--shards", 2 * self.size[0]] * (not self.dir.exists())

    def spawn(self, command):
        env = {k: v for k, v in os.environ.items() if k != "PYTHONDONTWRITEBYTECODE"}
        env |= {"PYTHONPATH": str(Path(__file__).with_name("hurried"))} if self.hurried else self.env
        with (self.folder / "output.log").open("a") as log:
            return subprocess.Popen(
                map(str, command), stdout=log, stderr=log, env=env, start_new_session=True
            )

    def start(self):
        if self.hurried and "--shards" not in self.command:
            self.with_few_shards()
        described = self.dir / "cluster.json"
        described.unlink(missing_ok=True)
        self.up = self.spawn(
            [*self.wrapper, *self.command, "--hosts", self.size[0], "--workers", self.size[1]]
        )
        until(lambda: described.exists() or self.up.poll() is not None, "cluster.json")
        if not described.exists():
            raise Stuck("`up` exited: " + (self.folder / "output.log").read_text()[-600:])
        facts = json.loads(described.read_text())
        self.token, self.hosts = facts["token"], facts["hosts"]
        if facts.get("ca"):
            Exchange.trust = ssl.create_default_context(cafile=facts["ca"])
        self.urls = [url for host in self.hosts for url in host["workers"]]
        self.names = {url: until(lambda u=url: self.health(u).json, "healthz")["worker"] for url in self.urls}

    def stop(self):
        for host in self.hosts:
            self.kill(host)
        self.up.terminate()
        for process in [self.up, *self.revived]:
            process.wait(60)

    def replace(self, size):
        """Lose every machine and its disk, and start a cluster that knows nothing of this one."""
        self.stop()
        for log in self.dir.glob("*/node.log"):
            log.rename(self.folder / f"{log.parent.name}-until-{time.strftime('%H%M%S')}.log")
        shutil.rmtree(self.dir)
        self.size = size
        self.start()

    def tool(self, *arguments):
        return subprocess.run(map(str, [self.command[0], *arguments]), capture_output=True, text=True)

    def members(self, host, word=""):
        return [pid for pid, group, command in processes() if group == host["pid"] and word in command]

    def control(self):
        """The processes that are the control store: the SQLite file's broker, or every etcd member."""
        brokers = [
            p for p, _, command in processes() if "sqlite_broker" in command and f"{self.dir}/" in command
        ]
        return brokers or [pid for host in self.hosts for pid in self.members(host, "etcd\0--")]

    def kill(self, host):
        send_signal(-host["pid"], signal.SIGKILL)
        until(lambda: not self.members(host), "a killed host's exit")

    def keep_disk(self, host):
        shutil.rmtree(self.folder / host["name"], ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", host["dir"], self.folder / host["name"]], check=True)

    def revive(self, host, disk="whole"):
        if disk != "whole":
            shutil.rmtree(host["dir"])
        if disk == "old":
            subprocess.run(["cp", "-a", self.folder / host["name"], host["dir"]], check=True)
        self.revived.append(self.spawn(host["command"]))
        host["pid"] = self.revived[-1].pid

    def health(self, url):
        return Exchange(url, "GET", "/healthz").done(2)

    def await_health(self):
        def well(url):
            answer = self.health(url)
            if "quarantined" in (answer.json or {}).get("problem", ""):  # An operator says that it is mended.
                self.post(f"hosts/{self.names[url].partition('/')[0]}/release")
                return False
            return answer.status == (503 if url in self.draining else 200)

        until(lambda: all(map(well, self.urls)), "every worker healthy")

    def adopt(self, name):
        """Take in a host that `up` has been told to start."""

        def described():
            return [
                h for h in json.loads((self.dir / "cluster.json").read_text())["hosts"] if h["name"] == name
            ]

        (host,) = until(described, f"{name} in cluster.json")
        self.hosts = [*self.hosts, host]
        for url in host["workers"]:
            self.names[url] = until(lambda u=url: self.health(u).json, "healthz")["worker"]
        self.urls = self.urls + host["workers"]
        return host

    def ledger_bytes(self, host):
        total = 0
        for file in Path(host["dir"]).glob("ledger/*"):
            with contextlib.suppress(FileNotFoundError):
                total += file.stat().st_size
        return total

    def new_head(self):
        """What a new key says of itself, for the first life in this timeline."""
        now = self.get("timeline").json
        return f"rb1.{now['cluster']}.{now['timeline']}.1.{secrets.token_hex(8)}"

    def key(self, rollout, head=None):
        signed = f"{head}/{rollout}" if head else rollout
        signature = hmac.new(self.token.encode(), signed.encode(), "sha256").hexdigest()
        return f"{head}.{signature}" if head else signature

    def call(self, rollout, body, dialect="chat", headers=None, url=None, prefix="", head=None):
        path = f"{prefix}/r/{rollout}/v1/{PATHS[dialect]}"
        return Exchange(url or random.choice(self.urls), "POST", path, self.key(rollout, head), body, headers)

    def for_now(self, path):
        """For a change that goes to one worker. After a restore, it must name its timeline."""
        return f"{path}?timeline={self.get('timeline').json['timeline']}"

    def ask(self, method, path, body=None, listing=False):
        """A change that names no timeline is meant for the present one."""
        answer = self.ask_as_given(method, path, body, listing)
        named = "timeline=" in path or (isinstance(body, dict) and body.get("timeline"))
        if answer.status == 410 and b"names no `timeline`" in answer.body and not named:
            present = f"{'&' if '?' in path else '?'}timeline={self.get('timeline').json['timeline']}"
            return self.ask_as_given(method, path + present, body, listing)
        return answer

    def first_to_ask(self, path):
        """Half of the checkpoints keep to one worker, as the Python client's do. Its commit has shortcuts."""
        step = re.match(r"/v1/checkpoints/([^/]+)/(prepare|reopen|commit)", path)
        draw = random.Random(step[1]) if step else random
        return (draw if draw.random() < 0.5 else random).choice(self.urls)

    def ask_as_given(self, method, path, body=None, listing=False):
        """Repeat a control request on any worker until it has a definite answer."""
        deadline, url = time.time() + 150, self.first_to_ask(path)
        while time.time() < deadline:
            answer = Exchange(url, method, path, self.token, body)
            while not answer.wait(1) and time.time() < deadline and self.health(url).status:
                pass
            answer.done(0)
            if answer.status not in (None, 503) and not (
                listing and answer.status == 200 and answer.lines is None
            ):
                return answer
            time.sleep(0.1)
            url = random.choice(self.urls)
        raise Stuck(
            f"{method} {path}: no definite answer in 150 s, last {answer.status} {answer.body[-300:]}"
        )

    def post(self, path, **body):
        return self.ask("POST", "/v1/" + path, body)

    def get(self, path):
        return self.ask("GET", "/v1/" + path)

    def rows(self, path):
        answer = self.ask("GET", "/v1/" + path, listing=True)
        if (
            answer.status == 404
            and answer.code in ("unknown_rollout", "rollout_deleted")
            and "/samples" in path
        ):
            return []  # A rollout that is not there has none.
        if answer.lines is None:
            raise Stuck(f"GET {path}: {answer.status} {answer.body[:300]}")
        return answer.lines
