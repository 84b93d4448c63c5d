"""One agent through a checkpoint, a fork, a rewind, and a resume in another cluster."""

import json
import subprocess
import time
from contextlib import contextmanager, suppress
from pathlib import Path

from rollbook import Rollbook
from rollbook.trainers.sandboxes import Caller, Qemu, under_exec
from tests.support.cluster import running_cluster
from tests.support.waiting import until

PATIENCE_S = 120
WEEKS_AGO = ["sh", "-c", 'date --set="-5 weeks" && exec "$@"', "sh"]


class Tour:
    """Its times are in seconds. A reply's counts from when `restore` returned."""

    def __init__(self, driver, folder, upstream):
        self.driver, self.folder, self.upstream, self.times = driver, folder, upstream, {}

    @contextmanager
    def cluster(self, address):
        """Each has its own address, token and CA."""
        subprocess.run(["ip", "addr", "replace", f"{address}/32", "dev", "lo"], check=True)
        (self.folder / "archive").mkdir(exist_ok=True)
        options = ["--listen", address, "--tls", "--archive", self.folder / "archive"]
        with running_cluster(
            self.folder / address, hosts=1, workers=2, upstreams=[self.upstream.url], options=options
        ) as cluster:
            self.book = Rollbook.from_dir(cluster.dir)
            self.book.resume(prefix="step-")
            yield cluster

    @contextmanager
    def timed(self, what):
        began = time.monotonic()
        yield
        self.times[what] = time.monotonic() - began

    def caller(self, rollout, key=None):
        book = self.book
        url = book.base_url(rollout, timeline=book.timeline())
        return Caller(url, key or book.key(rollout), Path(book.ca).read_text(), book.urls)

    def calls(self, name):
        with suppress(FileNotFoundError, ValueError):
            return json.loads(self.driver.read(name, "state.json"))["calls"]
        return []

    def wait_for_reply(self, name, number):
        def has_it():
            state = self.driver.state(name)
            assert state in ("running", 0), (state, self.driver.output(name))
            return len(self.calls(name)) >= number

        until(has_it, lambda: f"reply {number} in {name}: {self.driver.output(name)}", PATIENCE_S)

    def restore(self, name, caller, had):
        with self.timed(f"restore, {name}"):
            self.driver.restore(name, "s", caller)
        with self.timed(f"reply, {name}"):
            self.wait_for_reply(name, len(had) + 1)

    def check(self, name, rollout, had, *, life=1, prefix=0):
        """The sandbox's own files against the ledger and the samples."""
        until(lambda: self.driver.state(name) != "running", f"{name} to end", PATIENCE_S)
        assert self.driver.state(name) == 0, self.driver.output(name)
        state = json.loads(self.driver.read(name, "state.json"))
        calls = state["calls"]
        assert calls == state["notes"] and calls[: len(had)] == had
        self.book.finish(rollout, last_call="latest", one_agent=True, life=life)
        rows = [row for row in self.book.calls(rollout) if row.fate != "abandoned"]
        assert [(row.id, row.fate) for row in rows] == [(call, "delivered") for call in calls[prefix:]]
        assert [row.parent.id for row in rows] == [None, *calls][prefix:-1]
        [sample] = self.book.samples(rollout)
        assert [span.call for span in sample.spans if span.trained] == calls[prefix:]
        return calls

    def start(self):
        """Returns once the agent is in its second call."""
        command, files = under_exec(["python3", "-S", "agent.py"])
        command = WEEKS_AGO * isinstance(self.driver, Qemu) + command  # Only a machine has its own clock.
        files["agent.py"] = Path(__file__).with_name("agent.py").read_bytes()
        self.upstream.stalled.update(["turn 2", "turn 4"])
        with self.timed("start"):
            self.driver.start("original", command, self.caller("a"), files=files)
        self.wait_for_reply("original", 1)
        until(lambda: self.upstream.requests["turn 2"], "its next call")

    def go_back_at_once(self):
        """It dies in the call that its snapshot has, which the worker still takes for open."""
        driver = self.driver
        with self.cluster("10.78.0.1"):
            self.start()
            with self.book.checkpoint("step-1"):
                driver.snapshot("original", "s")
            had = self.calls("original")
            driver.stop("original")
            [rewound] = self.book.rewind({"a": 1}, to="step-1")
            self.upstream.stalled.clear()
            self.restore("rewind", self.caller("a", rewound.key), had)
            self.check("rewind", "a", had, life=2)
            self.book.restore("step-1")
            self.restore("restore", self.caller("a"), had)
            self.check("restore", "a", had)

    def run(self):
        driver, stalled = self.driver, self.upstream.stalled
        with self.cluster("10.78.0.1") as cluster:
            book = self.book
            self.start()
            with book.checkpoint("step-1", wait_saved=True):
                stalled.remove("turn 2")
                cluster.wait_for_calls("held", 1)
                with self.timed("snapshot"):
                    driver.snapshot("original", "s")
                had = self.calls("original")
            with self.timed("restorable"):
                driver.wait_until_restorable("s")
            [held] = [row.id for row in book.checkpoint_calls("step-1") if row.kind == "held"]

            book.ack("a", had[-1])
            assert [each.state for each in book.fork("a", at=had[-1], into=["b"])] == ["forked"]
            self.restore("fork", self.caller("b"), had)
            self.wait_for_reply("original", 3)  # It dies in a call, two replies after its snapshot.
            assert self.calls("original")[len(had)] == held

            driver.stop("original")
            [rewound] = book.rewind({"a": 1}, to="step-1")
            self.restore("rewind", self.caller("a", rewound.key), had)
            stalled.clear()
            assert held not in self.check("fork", "b", had, prefix=len(had))
            self.check("rewind", "a", [*had, held], life=2)
        with self.cluster("10.78.0.2"):
            self.restore("resume", self.caller("a"), had)
            self.check("resume", "a", [*had, held])
