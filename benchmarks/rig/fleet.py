"""Many small hosts on one machine, each in a network namespace and under a CPU quota of its own.

The ledgers are in /dev/shm, and each sync takes 1 ms unless a host is told otherwise.
"""

import http.client
import json
import mmap
import os
import pickle
import resource
import shutil
import signal
import socket
import struct
import subprocess
import tempfile
import threading
import time
from collections import Counter, namedtuple
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from types import SimpleNamespace

import msgspec

from rig import checkouts, links, model, real_agents
from rig.agents import Traffic
from rig.events import Events
from rollbook.config import load as load_config
from rollbook.host import certificates

PORT, MODEL_PORT, OUTSIDE, PERIOD_US = 12000, 12999, 250, 10000
Call = namedtuple("Call", "slot first sent asked made came error worker shard")
_PARENT = ThreadPoolExecutor(1)  # A child dies with the thread that started it.


def quantile(values, share):
    return sorted(values)[int(share * (len(values) - 1))] if values else float("nan")


class Host:
    def __init__(self, fleet, number):
        self.fleet, self.number, self.name, self.address = fleet, number, f"h{number}", links.address(number)
        self.namespace, self.node, self.out = fleet.network.machine(number, 0), None, fleet.out / self.name
        self.out.mkdir(parents=True)
        self.groups = [fleet.group(kind, self.name) for kind in ("cpu", "cpuacct")]
        (self.groups[0] / "cpu.cfs_period_us").write_text(str(PERIOD_US))
        self.limit(fleet.cores)
        (self.out / "slowness").write_bytes(struct.pack("i", 1000))

    def limit(self, cores):
        self.cores = cores
        (self.groups[0] / "cpu.cfs_quota_us").write_text(str(int(cores * PERIOD_US) if cores else -1))

    def syncs_take(self, seconds):
        with open(self.out / "slowness", "r+b") as file:
            file.write(struct.pack("i", int(1e6 * seconds)))

    def start(self):
        fleet = self.fleet
        env = checkouts.environment(fleet.checkout)
        env |= {"LD_PRELOAD": str(fleet.folder / "slow_syncs.so"), "SLOWNESS": str(self.out / "slowness")}
        join = "".join(f"echo $$ >{group}/cgroup.procs; " for group in self.groups)
        words = [
            "node",
            "--config",
            fleet.folder / "rollbook.toml",
            "--host",
            self.name,
            "--log",
            self.out / "node.log",
        ]
        python = checkouts.python_of(fleet.checkout)
        command = ["sh", "-c", join + 'exec "$@"', "-", python, "-m", "rollbook", *words]

        def begin():
            fleet.network._enter(self.namespace)
            return fleet.stack.enter_context(checkouts.running(command, env=env))

        self.node = _PARENT.submit(begin).result()

    def restart(self):
        """In place. Returns once it is healthy."""
        words = ["node", "--config", self.fleet.folder / "rollbook.toml", "--host", self.name, "--restart"]
        env = checkouts.environment(self.fleet.checkout)
        python = checkouts.python_of(self.fleet.checkout)
        subprocess.run([python, "-m", "rollbook", *words], env=env, check=True)

    def processes(self):
        """{name: pid}, with names such as w0, k0, etcd and node."""
        found = {}
        for pid in (self.groups[0] / "cgroup.procs").read_text().split():
            with suppress(OSError):
                words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                name = "etcd" if "--data-dir" in " ".join(words) else "node"
                for letter, option in ("w", "--index"), ("k", "--keeper"):
                    name = letter + words[words.index(option) + 1] if option in words else name
                found[name] = int(pid)
        return found

    def cpu_s(self):
        found = {"all": int((self.groups[1] / "cpuacct.usage").read_text()) / 1e9}
        for name, pid in self.processes().items():
            with suppress(OSError):
                fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                found[name] = (int(fields[11]) + int(fields[12])) / 100
        return found


class Fleet:
    def __init__(
        self,
        checkout,
        logs=None,
        hosts=8,
        racks=4,
        cores=0.75,
        workers=1,
        keepers=1,
        spare=0,
        kb=120,
        **settings,
    ):
        self.checkout, self._logs = checkout, logs
        self.traffic = Traffic().of_size(kb)
        self.count, self.racks, self.cores, self.spare = hosts, racks, cores, spare
        self.settings = {
            "workers": workers,
            "keepers": keepers,
            "certificates": "tls",
            "https": False,
        } | settings
        self.settings["engine"] = {"save_every_s": 0}  # The cheap model cannot go on from saved tokens.
        self.samples, self.pauses, self.marks, self._calls, self._players = [], [], [], [], []
        self._over, self._names, self._oldest, self.avoid = False, 0, {}, ()

    def __enter__(self):
        self.stack = ExitStack()
        try:
            self._begin()
        except BaseException:
            self.__exit__()
            raise
        return self

    def _begin(self):
        resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
        self.folder = Path(
            self.stack.enter_context(tempfile.TemporaryDirectory(prefix="fleet-", dir="/dev/shm"))
        )
        self.out = self.folder / "out"
        self.stack.callback(self._keep)
        source = Path(__file__).with_name("slow_syncs.c")
        subprocess.run(
            ["cc", "-O2", "-shared", "-fPIC", source, "-o", self.folder / "slow_syncs.so"], check=True
        )
        self.network = links.Network(self.stack, self.folder, 60000)
        self.hosts = [Host(self, number) for number in range(self.count + self.spare)]
        self.network._home = self.network.machine(OUTSIDE, 0)
        self.network._enter(self.network._home)
        self.token, each = os.urandom(24).hex(), self.settings["workers"]
        self.workers = [(host.address, PORT + at) for host in self.hosts for at in range(each)]
        self.health = mmap.mmap(-1, len(self.workers))
        self.health[:] = bytes([real_agents.UNWELL]) * len(self.workers)
        self.configure(self.count)
        self.stack.callback(checkouts.apart(self._model).kill)
        for host in self.hosts[: self.count]:
            host.limit(0), host.start()
        checkouts.until_healthy({"hosts": self._sites[: self.count], "workers": each, "token": self.token})
        deadline = time.time() + 60
        while not self.whole():
            assert time.time() < deadline, "The cluster did not become whole."
            time.sleep(0.5)
        for host in self.hosts:
            host.limit(self.cores)
        self.zero = time.time()
        threading.Thread(target=self._sample, daemon=True).start()

    def rack_of(self, number):
        return number * self.racks // self.count if number < self.count else number % self.racks

    def configure(self, count):
        self._sites = [
            {"name": h.name, "address": h.address, "port": PORT, "dir": f"data/{h.name}"}
            | ({"rack": f"rack{self.rack_of(h.number)}"} if self.racks else {})
            for h in self.hosts[:count]
        ]
        config = {"token": self.token, "upstreams": [f"http://{links.address(OUTSIDE)}:{MODEL_PORT}/v1"]}
        (self.folder / "rollbook.toml").touch(0o600)
        (self.folder / "rollbook.toml").write_bytes(
            msgspec.toml.encode(config | {"hosts": self._sites} | self.settings)
        )
        certificates.issue(load_config(self.folder / "rollbook.toml"))

    def group(self, kind, name):
        for folder in (top := Path("/sys/fs/cgroup", kind, self.folder.name)), top / name:
            if not folder.exists():
                folder.mkdir()
                self.stack.callback(self._remove, folder)
        if kind == "cpu":  # Or all hosts together would weigh as much as one process of agents.
            (top / "cpu.shares").write_text("8192")
        return folder

    def _remove(self, group):
        for _ in range(200):
            with suppress(OSError):
                for pid in (group / "cgroup.procs").read_text().split():
                    os.kill(int(pid), signal.SIGKILL)
                group.rmdir()
                return
            time.sleep(0.05)

    def _model(self):
        listen = socket.create_server
        socket.create_server = lambda at, **more: listen((links.address(OUTSIDE), at[1]), **more)
        model.Model(events := Events(), MODEL_PORT, self.traffic)
        events.run(float("inf"))

    def _keep(self):
        if self._logs:
            shutil.copytree(self.out, self._logs, dirs_exist_ok=True)

    def __exit__(self, *_):
        self._over = True
        self.stack.close()

    # Watching

    def _probe(self, at):
        misses = 0
        while not self._over:
            connection = http.client.HTTPConnection(*self.workers[at], timeout=2.5)
            try:
                connection.request("GET", "/readyz")
                answer, misses = connection.getresponse(), 0
                behind = real_agents.BEHIND if "Rollbook-Behind" in answer.headers else real_agents.WELL
                self.health[at] = behind if answer.status == 200 else real_agents.UNWELL
            except (OSError, http.client.HTTPException) as error:
                misses = misses + 1 if isinstance(error, TimeoutError) else 0
                self.health[at] = real_agents.SILENT if misses >= 2 else real_agents.UNWELL
            connection.close()
            time.sleep(max(0.5, len(self.workers) / 32))

    def _sample(self):
        while not self._over:
            with suppress(OSError):
                self.samples.append((self.now(), [host.cpu_s() for host in self.hosts], bytes(self.health)))
            time.sleep(1)

    def now(self):
        return time.time() - self.zero

    def mark(self, what):
        self.marks.append((self.now(), what))
        print(f"{self.now():6.1f} {what}", flush=True)
        return self.now()

    def ask(self, method, path, body=None):
        """Any sound worker, in turn."""
        for _ in range(20):
            sound = [
                at
                for at, state in enumerate(self.health[:])
                if state == real_agents.WELL and at not in self.avoid
            ] or [0]
            self._names += 1
            with suppress(ConnectionError):
                status, answer = checkouts.ask(
                    self.workers[sound[self._names * 5 % len(sound)]], self.token, method, path, body
                )
                if b"worker_quarantined" not in answer:
                    lines = [json.loads(line) for line in answer.splitlines()]
                    return status, lines[0] if len(lines) == 1 else lines
            time.sleep(0.2)
        raise RuntimeError("No worker answers.")

    def whole(self):
        status, found = self.ask("GET", "/v1/status")
        return status == 200 and all(
            len(each["copies"]) == 3 and not each.get("problem") for each in found["shards"]
        )

    def layout(self):
        found = self.ask("GET", "/v1/hosts")[1]
        self.mark("leads/copies: " + " ".join(f"{h['leads']}/{h['copies']}" for h in found["hosts"]))
        return found

    # The load

    def play(self, rollouts=5200, style="sdk", ramp_s=16, first=()):
        urls = [f"http://{address}:{port}" for address, port in self.workers]
        self.homes = [
            [urls.index(url) for url in home] for home in self.ask("GET", "/v1/timeline")[1]["homes"]
        ]
        for number in range(2):
            ours, theirs = socket.socketpair(type=socket.SOCK_DGRAM)
            more = self.token, self.workers, self.health, self.homes, style, len(self.homes)
            file = self.folder / f"calls{number}"
            file.touch()
            player = checkouts.apart(
                real_agents.play, theirs, file, self.traffic, range(number, rollouts, 2), *more
            )
            self.stack.callback(player.kill)
            self._players.append((ours, self.stack.enter_context(file.open("rb")), player))
        for at in range(len(self.workers)):
            threading.Thread(target=self._probe, args=(at,), daemon=True).start()
        time.sleep(1)
        if first:
            self.order(*first)
        self.order("start", time.time(), ramp_s)
        self.rollouts = rollouts
        time.sleep(ramp_s + 6)

    def order(self, *words):
        for orders, *_ in self._players:
            orders.send(json.dumps(words).encode())

    def calls(self):
        for _, file, player in self._players:
            assert player.is_alive(), "A process of agents has died."
            while True:
                at = file.tell()
                try:
                    calls, self._oldest[file] = pickle.load(file)
                except (EOFError, pickle.UnpicklingError):
                    file.seek(at)
                    break
                self._calls += [Call(c[0], *(t and t - self.zero for t in c[1:6]), *c[6:]) for c in calls]
        return self._calls

    # Faults

    def rack(self, number):
        return [host for host in self.hosts if self.rack_of(host.number) == number]

    def _nft(self, text):
        def run():
            self.network._enter(self.network._switch)
            subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

        _PARENT.submit(run).result()

    def cut_off(self, hosts):
        """From all else, though not from each other."""
        them = "{" + ",".join(host.address for host in hosts) + "}"
        rules = f"ip saddr {them} ip daddr != {them} drop\nip daddr {them} ip saddr != {them} drop"
        self._nft(f"table ip cut {{\nchain c {{\ntype filter hook forward priority 0\n{rules}\n}}\n}}\n")
        return self.mark(f"cut off {[host.name for host in hosts]}")

    def mend(self):
        self._nft("delete table ip cut\n")
        return self.mark("mended")

    # The trainer

    def checkpoint(self, hold_s=4, after_s=4):
        """Tries until one commits. Returns its name."""
        for _ in range(30):
            name, began = f"c{len(self.pauses)}", self.now()
            status, found = self.ask("POST", f"/v1/checkpoints/{name}/prepare", {"on_doubt": "keep"})
            prepared = released = self.now()
            if status == 200:
                time.sleep(max(0, hold_s - 0.3)), self.order("snapshot"), time.sleep(0.3)
                released = self.now()
                status, found = self.ask("POST", f"/v1/checkpoints/{name}/commit", {"epoch": found["epoch"]})
            self.pauses.append((began, prepared, released, ended := self.now()))
            if status == 200:
                break
            why = f"{found.get('reason')} {str(found.get('detail') or found)[:150]}"
            self.mark(f"{name} refused after {ended - began:.1f} s: {why}")
            time.sleep(0.5)
        else:
            raise RuntimeError("No checkpoint commits.")
        time.sleep(after_s)
        self.mark(f"{name}: prepare {prepared - began:.2f}, commit {ended - released:.2f}")
        return name

    def stall(self, number=-1):
        began, prepared, released, ended = self.pauses[number]
        met = [
            c for c in self.calls() if not c.error and c.sent < released < c.came and c.asked > c.sent - 0.01
        ]
        last = max([ended, *(c.came for c in met if c.made < released), *(c.asked for c in met)])
        return prepared - began + last - released

    def save(self, name):
        began = self.now()
        status, found = self.ask("POST", f"/v1/checkpoints/{name}/save", {"to": str(self.folder / "archive")})
        self.mark(f"saved {name} in {self.now() - began:.1f} s: {status} {found.get('new_bytes', found)}")

    def beside(self, work, *arguments):
        (thread := threading.Thread(target=work, args=arguments, daemon=True)).start()
        return thread

    # Figures

    def waits(self, since, until, keep=lambda call: True):
        """From a call's first try to the model, or back. None that met a pause counts."""
        found = []
        for c in self.calls():
            if not c.error and c.first < until and c.came > since and keep(c):
                for a, b in (
                    [(c.first, c.asked), (c.made, c.came)]
                    if c.asked > c.first - 0.01
                    else [(c.first, c.came)]
                ):
                    if since < a < until and not any(
                        a < released and b > began for began, _, released, _ in self.pauses
                    ):
                        found.append(b - a)
        return found

    def busy(self, since, until, process="all"):
        """Cores, by host."""
        (t0, before, _), *_, (t1, after, _) = [
            each for each in self.samples if since - 0.5 <= each[0] <= until + 0.5
        ]
        return [
            max(0, b.get(process, 0) - a.get(process, 0)) / (t1 - t0)
            for a, b in zip(before, after, strict=True)
        ]

    def errors(self, since, until):
        return Counter(call.error for call in self.calls() if call.error and since < call.came < until)

    def figures(self, name, since, until, keep=lambda call: True):
        waits, errors = self.waits(since, until, keep), self.errors(since, until)
        rate = sum(not c.error and since < c.came < until for c in self.calls()) / (until - since)
        found = SimpleNamespace(
            p50=quantile(waits, 0.5), p99=quantile(waits, 0.99), worst=quantile(waits, 1), rate=rate
        )
        found.refused = sum(count for error, count in errors.items() if error.startswith("503"))
        busy = " ".join(f"{100 * each / (self.cores or 1):3.0f}" for each in self.busy(since, until))
        took = f"p50 {found.p50:6.3f} p99 {found.p99:6.3f} worst {found.worst:6.2f}"
        print(f"{name:22} {rate:4.0f}/s  {took}  busy% {busy}  {dict(errors) or ''}", flush=True)
        return found

    def chronicle(self, since=0, step=5):
        for at in range(int(since), int(self.now()) - step, step):
            self.figures(f"  {at} s", at, at + step)
        oldest = min(filter(None, self._oldest.values()), default=0)
        print(
            f"The oldest call that is still open began {time.time() - oldest:.0f} s ago. Stalls:",
            *(f"{self.stall(n):.2f}" for n in range(len(self.pauses))),
        )
