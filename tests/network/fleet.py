"""Agent processes that reach a rig over TLS, under one name or at a worker's own address.

Each has a mount namespace with a hosts file of its own, so the machine's resolver is left alone.
"""

import json
import subprocess
import sys
from collections import defaultdict
from contextlib import ExitStack, contextmanager
from pathlib import Path

from rollbook import Rollbook
from tests.network.rig import process, running_rig
from tests.support.waiting import PATIENCE_S, until

NAME = "rollbook.test"
AGENTS = Path(__file__).with_name("sdk_agents.py")


class Fleet:
    def __init__(self, rig, stack):
        self.rig, self.book = rig, Rollbook.from_config(rig.dir / "rollbook.toml")
        self.rollouts = []
        self._stack, self._processes = stack, []
        self._output = stack.enter_context((rig.dir / "agents.ndjson").open("ab"))

    def start(self, count, *, sdk, failover, at=None, first=0, tool_s=0.1):
        """One process. Its resolver names host `first` first. With `at`, its URLs have that address."""
        hosts, agents = self.rig.hosts, []
        for _ in range(count):
            self.rollouts.append(rollout := f"task-{len(self.rollouts)}")
            url = self.book.base_url(rollout)
            assert url.startswith(f"https://{NAME}:")
            url, key = url.replace(NAME, at.address) if at else url, self.book.key(rollout)
            agents.append(
                {
                    "rollout": rollout,
                    "url": url,
                    "key": key,
                    "sdk": sdk,
                    "failover": failover,
                    "tool_s": tool_s,
                }
            )
        file = self.rig.dir / f"hosts-{len(self._processes)}"
        file.write_text("".join(f"{host.address} {NAME}\n" for host in hosts[first:] + hosts[:first]))
        script = 'mount --bind "$0" /etc/hosts && SSL_CERT_FILE=$1 exec "$2" "$3"'
        command = ["unshare", "--mount", "--propagation", "private", "sh", "-c", script]
        command += [file, self.book.ca, sys.executable, AGENTS]
        child = self._stack.enter_context(process(command, stdin=subprocess.PIPE, stdout=self._output))
        child.stdin.write(f"{json.dumps(agents)}\n".encode())
        child.stdin.flush()
        self._processes.append(child)

    def client_at(self, host):
        return Rollbook(host.worker, self.rig.config.token, ca=self.book.ca)

    def events(self):
        found = defaultdict(list)
        for line in Path(self._output.name).read_text().split("\n")[:-1]:
            found[(event := json.loads(line))["rollout"]].append(event)
        return found

    def deaths(self):
        return {rollout: each[-1]["died"] for rollout, each in self.events().items() if "died" in each[-1]}

    def wait_for_calls_begun_after(self, moment):
        def done():
            assert not self.deaths(), self.deaths()
            events = self.events()
            return all(events[each] and events[each][-1].get("began", 0) > moment for each in self.rollouts)

        until(done, "every agent to get a reply", 3 * PATIENCE_S)

    def make_these_calls_the_last(self):
        for child in self._processes:
            child.stdin.close()

    def signal(self, number, every=1):
        for child in self._processes[::every]:
            child.send_signal(number)

    def still_running(self):
        return [child for child in self._processes if child.poll() is None]

    def stop(self):
        self.make_these_calls_the_last()
        return [child.wait(PATIENCE_S) for child in self._processes]


@contextmanager
def running_fleet(directory, workers=1, stub_options=()):
    options = {"options": ["--https", "--dns-name", NAME], "stub_options": stub_options}
    with running_rig(directory, workers=workers, **options) as rig, ExitStack() as stack:
        yield Fleet(rig, stack)
