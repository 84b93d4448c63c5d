"""Real SDKs in processes of their own, while a host is lost."""

import signal
import subprocess
import time

import pytest

from rollbook import RequestRejected
from tests.network.fleet import running_fleet
from tests.network.rig import running_rig
from tests.support.cluster import ROLLBOOK
from tests.support.tools import missing
from tests.support.waiting import until


@pytest.fixture(autouse=True)
def mounts(namespaces):
    trial = ["unshare", "--mount", "--propagation", "private", "mount", "--bind", "/dev/null", "/etc/hosts"]
    if subprocess.run(trial, capture_output=True).returncode:
        missing("It needs mount namespaces, to give agents a resolver of their own.")


def assert_the_ledger_has_what_the_agents_got(fleet):
    assert set(fleet.stop()) == {0} and not fleet.deaths()
    got = {event["call"] for events in fleet.events().values() for event in events}
    until(lambda: got <= {call.id for call in fleet.book.calls() if call.fate == "delivered"}, "deliveries")
    return got


def host_of_the_agents(fleet):
    served = {call.worker.partition("/")[0] for call in fleet.book.calls()}
    return next(host for host in fleet.rig.hosts if host.name in served)


def test_unmodified_agents_behind_the_name_outlive_a_host_that_is_killed(tmp_path):
    with running_fleet(tmp_path) as fleet:
        with pytest.raises(RequestRejected, match="each needs port"):
            fleet.book.add_host("h3", address="10.90.0.203", port=9000)
        fleet.start(3, sdk="openai", failover=False)
        fleet.wait_for_calls_begun_after(0)
        host_of_the_agents(fleet).kill()
        fleet.wait_for_calls_begun_after(time.time())
        assert_the_ledger_has_what_the_agents_got(fleet)


def test_unmodified_agents_behind_the_name_outlive_a_host_that_is_drained(tmp_path):
    with running_fleet(tmp_path) as fleet:
        fleet.start(6, sdk="openai", failover=False, tool_s=1)
        fleet.wait_for_calls_begun_after(0)
        host = host_of_the_agents(fleet)
        fleet.book = fleet.client_at(next(each for each in fleet.rig.hosts if each is not host))
        with fleet.book.checkpoint("keeps-it-draining"):
            host.node.send_signal(signal.SIGTERM)
            time.sleep(8)  # Several times as long as an SDK's retries last.
        fleet.wait_for_calls_begun_after(time.time())
        assert_the_ledger_has_what_the_agents_got(fleet)


def test_a_restart_cuts_no_call_of_unmodified_agents_behind_the_name(tmp_path):
    with running_fleet(tmp_path, stub_options=["--latency", 1, "--latency-p99", 3]) as fleet:
        fleet.start(6, sdk="openai", failover=False, tool_s=0)  # So that its host is never idle.
        fleet.wait_for_calls_begun_after(0)
        host = host_of_the_agents(fleet)
        words = ["node", "--config", tmp_path / f"{host.name}.toml", "--host", host.name, "--restart"]
        subprocess.run([*host.inside, ROLLBOOK, *words], check=True)
        fleet.wait_for_calls_begun_after(time.time())
        assert {call.id for call in fleet.book.calls()} <= assert_the_ledger_has_what_the_agents_got(fleet)


def test_unmodified_agents_behind_the_name_outlive_a_host_that_is_cut_off_and_it_returns(tmp_path):
    with running_fleet(tmp_path) as fleet:
        fleet.start(3, sdk="openai", failover=False)
        fleet.wait_for_calls_begun_after(0)
        with fleet.rig.fault("isolated", host_of_the_agents(fleet)):
            fleet.wait_for_calls_begun_after(time.time())
        fleet.rig.wait_until_whole()
        assert_the_ledger_has_what_the_agents_got(fleet)


def test_agents_with_the_client_outlive_a_host_that_loses_power_and_leave_no_doubt(tmp_path):
    with running_fleet(tmp_path) as fleet:
        lost, other, _ = fleet.rig.hosts
        fleet.start(3, sdk="openai", failover=True, at=lost)
        fleet.start(3, sdk="anthropic", failover=True)
        fleet.wait_for_calls_begun_after(0)
        fleet.wait_for_calls_begun_after(time.time())
        lost.lose_power()
        fleet.book = fleet.client_at(other)
        fleet.wait_for_calls_begun_after(time.time())
        got = assert_the_ledger_has_what_the_agents_got(fleet)
        with fleet.book.checkpoint("after"):
            pass
        assert {call.id for call in fleet.book.checkpoint_calls("after")} == got
        spans = [span for sample in fleet.book.all_samples() for span in sample.spans]
        lasts = {each.last_call for each in fleet.book.checkpoint_rollouts("after")}
        assert {span.call for span in spans} == got - lasts  # A receipt is no proof for training.


def test_unmodified_agents_behind_the_name_outlive_a_host_that_is_frozen(tmp_path):
    with running_fleet(tmp_path) as fleet:
        fleet.start(3, sdk="openai", failover=False)
        fleet.wait_for_calls_begun_after(0)
        host = host_of_the_agents(fleet)
        fleet.book = fleet.client_at(next(each for each in fleet.rig.hosts if each is not host))
        host.freeze()
        fleet.wait_for_calls_begun_after(time.time())
        assert_the_ledger_has_what_the_agents_got(fleet)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Nothing of a host that has no power can tell its clients so."
)
def test_an_unmodified_client_hears_within_30_s_that_its_host_has_lost_power(tmp_path):
    with running_rig(tmp_path) as rig:
        lost, other, _ = rig.hosts
        rig.pause(other)
        waiting = rig.send(lost)
        until(lambda: any(worker["queued"] for worker in rig.status(other)["workers"]), "a call at the gate")
        lost.lose_power()
        heard = waiting.has_bytes(30)
        waiting.close()
    assert heard
