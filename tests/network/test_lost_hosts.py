"""Real SDKs in processes of their own, while a host is lost."""

import time

import pytest

from tests.network.fleet import running_fleet
from tests.support.waiting import until

pytestmark = pytest.mark.usefixtures("namespaces")


def assert_the_ledger_has_what_the_agents_got(fleet):
    assert set(fleet.stop()) == {0} and not fleet.deaths()
    got = {event["call"] for events in fleet.events().values() for event in events}
    until(lambda: got <= {call.id for call in fleet.book.calls() if call.fate == "delivered"}, "deliveries")
    return got


def test_unmodified_agents_behind_the_name_outlive_a_host_that_is_killed(tmp_path):
    with running_fleet(tmp_path) as fleet:
        fleet.start(3, sdk="openai", failover=False)
        fleet.wait_for_calls_begun_after(0)
        served = {call.worker.partition("/")[0] for call in fleet.book.calls()}
        next(host for host in fleet.rig.hosts if host.name in served).kill()
        fleet.wait_for_calls_begun_after(time.time())
        assert_the_ledger_has_what_the_agents_got(fleet)
