import json
import os
import signal

import pytest

from rollbook.trainers.sandboxes import Bridge, Caller, Docker, Qemu, SandboxError, SandboxLost, check_driver
from tests.sandboxes.real.drivers import LIMITS
from tests.sandboxes.real.fleet import Fleet
from tests.sandboxes.real.tour import PATIENCE_S, Tour
from tests.support.upstream import running_upstream
from tests.support.waiting import until

CALLER = Caller("http://rollbook.invalid/r/a", "k")
GREEDY = """
import json, os, subprocess
found = {"privileges": [line for line in open("/proc/self/status") if line.startswith(("CapEff", "NoNew"))]}
found["memory"] = subprocess.run(["python3", "-S", "-c", "b'x' * 2**29"]).returncode
json.dump(found, open("found", "w"))
if os.environ["FILL"]:
    subprocess.run(["dd", "if=/dev/zero", "of=/large", "bs=64K", "count=1024"])
raise SystemExit(os.environ["FILL"] and os.path.getsize("/large") >> 20 or 0)
"""


def test_it_keeps_the_protocols_promises(driver):
    check_driver(driver)


def test_an_agent_is_exact_through_a_fork_a_rewind_and_a_resume_elsewhere(driver, tmp_path):
    with running_upstream() as upstream:
        Tour(driver, tmp_path, upstream).run()


@pytest.mark.xdist_group("qemu")
@pytest.mark.parametrize("platform", ["qemu"], indirect=True)
def test_a_machine_goes_back_at_once_to_the_call_in_which_it_died(driver, tmp_path):
    with running_upstream() as upstream:
        Tour(driver, tmp_path, upstream).go_back_at_once()


def test_a_sandbox_that_is_killed_is_lost(driver):
    driver.start("a", ["sleep", "600"], CALLER)
    os.kill(driver.pid("a"), signal.SIGKILL)
    until(lambda: driver.sandboxes() == {"a": "lost"}, "its death")
    with pytest.raises(SandboxLost):
        driver.snapshot("a", "s")
    assert driver.snapshots() == []


def test_a_greedy_sandbox_meets_its_limits_and_still_has_an_exit_code(driver):
    fills = not isinstance(driver, Docker)
    driver.start("a", ["python3", "-S", "-c", GREEDY], CALLER, env={"FILL": "1" * fills})
    until(lambda: driver.state("a") != "running", "its end", PATIENCE_S)
    written_mib, found = driver.state("a"), json.loads(driver.read("a", "found"))
    assert 0 < written_mib < LIMITS.disk_mib if fills else written_mib == 0
    assert found["memory"] != 0
    if not isinstance(driver, Qemu):
        assert found["privileges"] == ["CapEff:\t00000000000000fb\n", "NoNewPrivs:\t1\n"]


def test_a_bridge_can_be_used_again_and_takes_no_network_that_is_in_use():
    assert Bridge("10.90.0.1/16", "first").address == Bridge("10.90.0.1/16", "first").address
    with pytest.raises(SandboxError, match="another network"):
        Bridge("10.90.0.2/16", "second")


@pytest.mark.xdist_group("criu")
@pytest.mark.parametrize("platform", ["criu"], indirect=True)
def test_a_fleet_is_exact_through_pauses_that_end_for_each_rollout(driver, tmp_path):
    Fleet(driver, tmp_path, 6).run()
