"""Each driver's sandboxes get a preemption's signal, and the last save keeps none of their exits."""

import os
import signal
from contextlib import suppress
from pathlib import Path

import pytest

from rollbook import InSandbox, Runner
from tests.sandboxes.real.tour import PATIENCE_S
from tests.support.cluster import running_cluster
from tests.support.waiting import until
from tests.trainers.agents import saved

AGENT = """
import json, os, signal, sys, time, urllib.request
signal.signal(signal.SIGTERM, lambda *_: sys.argv[1] == "stays" or os._exit(0))
headers = {"Authorization": "Bearer " + os.environ["OPENAI_API_KEY"], "Content-Type": "application/json"}
url = os.environ["OPENAI_BASE_URL"] + "/chat/completions"
while True:
    body = json.dumps({"model": "stub", "messages": [{"role": "user", "content": str(time.time())}]}).encode()
    urllib.request.urlopen(urllib.request.Request(url, body, headers))
    open("called", "w").close()
"""


def family(pid):
    with suppress(OSError):
        threads = Path(f"/proc/{pid}/task").iterdir()
        children = [int(each) for thread in threads for each in (thread / "children").read_text().split()]
        return [pid, *(each for child in children for each in family(child))]
    return []


@pytest.mark.parametrize(
    ("first", "then"), [("the job", "exits"), ("the sandbox", "exits"), ("the sandbox", "stays")]
)
@pytest.mark.parametrize(
    "platform",
    [pytest.param(kind, marks=pytest.mark.xdist_group(kind)) for kind in ("criu", "runc")],
    indirect=True,
)
def test_a_sandbox_that_the_signal_reaches_is_saved_with_its_snapshot_from_before(
    driver, tmp_path, first, then
):
    def has_called():
        with suppress(FileNotFoundError):
            return next((box for box in driver.sandboxes() if driver.read(box, "called") == b""), None)

    agent = InSandbox(driver, ["python3", "-S", "-c", AGENT, then], lambda _: 0.0)
    with (
        running_cluster(
            tmp_path / "run", hosts=1, workers=1, options=["--listen", driver.network.address]
        ) as cluster,
        Runner(cluster.dir, agent, tmp_path, tries=1) as runner,
    ):
        started = runner.start("a", {})
        box = until(has_called, "a reply", PATIENCE_S)
        runner.save(tmp_path / "0", 0)
        before, inside = saved(tmp_path / "0")["tasks"]["a"], family(driver.pid(box))
        last_save = runner._on_sigterm() if first == "the job" else None
        for pid in inside:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGTERM)
        (last_save or runner._on_sigterm()).result(PATIENCE_S)
        after = saved(tmp_path / "0")["tasks"]["a"]
        assert (after["rollout"], after.get("snapshot")) == (before["rollout"], before["snapshot"])
        assert not started.done()
