"""Three etcd members under their real supervisors, with no keepers or workers. Also runs one of them."""

import asyncio
import logging
import os
import shutil
import signal
import sys
from contextlib import aclosing, contextmanager, suppress
from pathlib import Path

import msgspec

from rollbook.adapters.control_store.control import control_copy_ready, joining_marker
from rollbook.adapters.control_store.etcd_gateway import Gateway
from rollbook.adapters.control_store.etcd_peers import Peers
from rollbook.config import load, tls
from rollbook.host import certificates, machine
from rollbook.host.etcd_member import Member
from rollbook.host.process import keep_running, run_until_signalled
from tests.host.support import Groups, group_members, make_config, until
from tests.support.ports import port_block

HOSTS = ("h0", "h1", "h2")


class EtcdCluster:
    def __init__(self, directory, port, groups):
        machine.find_etcd()
        self.config = make_config(directory, port, 3, certificates=str(directory / "tls"))
        certificates.issue(self.config)
        self.tls = tls.for_etcd(self.config)
        self.urls = {host: client for host, (client, _) in self.config.etcd_members().items()}
        self._directory = directory
        self._groups = groups
        self._running = {}
        (directory / "config.toml").write_bytes(msgspec.toml.encode(self.config))

    def start(self, *hosts, crash_after=""):
        for host in hosts:
            self.config.host_dir(host).mkdir(exist_ok=True)
            joining_marker(self.config, host).touch()
            with (self._directory / f"{host}.log").open("w") as log:
                self._running[host] = self._groups.start(
                    *(sys.executable, "-m", __name__, self._directory / "config.toml", host, crash_after),
                    cwd=Path(__file__).parents[2],
                    stderr=log,
                )

    def log(self, host):
        """Since its last start."""
        return (self._directory / f"{host}.log").read_text()

    def wait_for_votes(self):
        until(lambda: all(control_copy_ready(self.config, host) for host in HOSTS))

    def wait_for_crash(self, host):
        until(lambda: self._running[host].poll() == -signal.SIGKILL)
        self.kill(host)

    def kill(self, *hosts):
        for host in hosts:
            if self._running[host].poll() is None:
                self.signal(host, signal.SIGKILL)
        for host in hosts:
            self._groups.kill(self._running[host])

    def signal(self, host, number):
        os.killpg(self._running[host].pid, number)

    def halt(self, host, number):
        """Returns once the signal has taken effect. On a busy machine, some threads run on for a while."""

        def runs(process):
            with suppress(OSError):
                states = (each.read_text().rpartition(") ")[2][0] for each in process.glob("task/*/stat"))
                return any(state in "RS" for state in states)
            return process.exists()

        members = [Path("/proc", str(pid)) for pid in group_members(self._running[host].pid)]
        self.signal(host, number)
        until(lambda: not any(map(runs, members)))

    def leave_etcd_alone(self):
        """Freezes what looks after each member, whose questions would add to etcd's log."""
        for running in self._running.values():
            running.send_signal(signal.SIGSTOP)

    def erase(self, host):
        shutil.rmtree(self.config.host_dir(host))

    async def ask(self, host, method, request=None):
        async with aclosing(Gateway(self.tls)) as gateway:
            return await gateway.post(self.urls[host], method, request or {})

    async def identities(self, host):
        members = (await self.ask(host, "cluster/member/list"))["members"]
        return {member.get("name"): member["ID"] for member in members}

    async def leader(self):
        while True:
            for host in HOSTS:
                status = await self.ask(host, "maintenance/status")
                if status.get("leader") == status["header"]["member_id"]:
                    return host
            await asyncio.sleep(0.05)


@contextmanager
def etcd_cluster(directory, *, started=True):
    groups = Groups()
    with port_block() as port:
        try:
            cluster = EtcdCluster(directory, port, groups)
            if started:
                cluster.start(*HOSTS)
                cluster.wait_for_votes()
            yield cluster
        finally:
            groups.close()


def _run_member(config_path, host, crash_after):
    """`crash_after` names the step of joining after which the whole host is killed."""

    def reached(step):
        if step == crash_after:
            os.killpg(0, signal.SIGKILL)

    async def change(self, url, action, request, real=Peers.change):
        reached(f"start, before {action}")
        if action == "promote" and crash_after == "catching up":
            while not await self.answers(config.etcd_urls(host)[0]):
                await asyncio.sleep(0.05)
            for key in "YQ==", "Yg==":  # A write syncs what the log knows of earlier commits.
                async with aclosing(Gateway(tls.for_etcd(config))) as gateway:
                    await gateway.post(url, "kv/put", {"key": key})
                    asked = config.etcd_urls(host)[0], "kv/range", {"key": key, "serializable": True}
                    while not (await gateway.post(*asked)).get("kvs"):
                        await asyncio.sleep(0.05)
            reached("catching up")
        answer = await real(self, url, action, request)
        reached(action)
        return answer

    def wipe(self, real=Member._wipe):
        real(self)
        reached("wipe")

    Peers.change, Member._wipe = change, wipe
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    config = load(Path(config_path))
    with machine.claim_dir(config.host_dir(host), "member") as lock:
        run_until_signalled(keep_running("etcd", Member(config, host, machine.find_etcd(), lock).run))


if __name__ == "__main__":
    _run_member(*sys.argv[1:])
