"""Real processes behind real firewall rules. `measure.py` times them, and the simulator has the limit."""

import subprocess
import sys
import time
from contextlib import closing
from urllib.parse import urlsplit

import pytest

from rollbook.client.records import Status
from rollbook.server.calls import receipts
from tests.network.rig import BRIDGE, FAULTS, PORT, process, running_rig
from tests.support.cluster import ROLLBOOK, health
from tests.support.http import fetch
from tests.support.waiting import until


@pytest.fixture(scope="module")
def rig(namespaces, tmp_path_factory):
    with running_rig(tmp_path_factory.mktemp("rig")) as running:
        yield running


@pytest.mark.parametrize(
    "fault", ["undialable", "cannot_dial_afresh", "keeper_port", "worker_port", "large_in", "large_out"]
)
def test_the_host_with_etcds_leader_is_ridden_out_and_named(rig, fault):
    rig.wait_until_whole()
    victim, (_, _, role, words) = rig.etcd_leader(), FAULTS[fault]
    healthy = [host for host in rig.hosts if host is not victim]
    with rig.fault(fault, victim):
        for host in 8 * healthy:
            rig.call(host).ok()
        process = f"{victim.name}/{role}"
        until(lambda: words in rig.status(healthy[0])["cut_off"].get(process, ""), "the status to say why")
        until(lambda: words in fetch("GET", f"{victim.worker}/healthz").json.get("problem", ""), "/healthz")
        if role != "k":
            refusal = rig.call(victim)
            assert refusal.error == (503, "ledger_unavailable")
            assert words in refusal.json["error"]["message"]
        until(lambda: rig.checkpoint(healthy[0]), rig.log)
        for host in 8 * healthy:
            rig.call(host).ok()
        assert {name.partition("/")[0] for name in rig.status(healthy[1])["cut_off"]} == {victim.name}
        if fault.startswith("large"):
            until(lambda: rig.etcd_is_frozen(victim), "its etcd member to be frozen")
    until(lambda: rig.call(victim).status == 200, "the host to return")
    until(lambda: not rig.etcd_is_frozen(victim), "its etcd member to go on")


def test_a_worker_that_is_cut_off_does_not_list_the_engines_from_before_a_change(rig):
    rig.wait_until_whole()
    victim, healthy = rig.hosts[:2]
    before = rig.engines(victim).ok()["upstreams"]
    with rig.fault("isolated", victim):
        changed = until(
            lambda: rig.engines(healthy, [f"{before[0]}/other"]).json.get("upstreams"), "a change"
        )
        listed = rig.engines(victim)
    until(lambda: rig.engines(healthy, before).status == 200, "the change to be undone")
    assert listed.status == 503 or listed.ok()["upstreams"] == changed


@pytest.mark.parametrize("index", [0, 1], ids=["the watcher", "another"])
def test_a_worker_that_cannot_reach_the_model_servers_says_so_until_it_can(rig, index):
    rig.wait_until_whole()
    victim, healthy = rig.hosts[index], rig.hosts[2]

    def problem():
        rig.call(healthy).ok()
        return fetch("GET", f"{victim.worker}/healthz").json.get("problem", "")

    with rig.rule("output", f"ip daddr {BRIDGE} tcp dport 8000 drop", victim):
        until(lambda: "cannot reach the model servers" in problem(), "/healthz")
        assert health(healthy.worker)
    until(lambda: health(victim.worker), "the host to return")
    rig.call(victim).ok()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It looks like a host that no agent calls.")
def test_a_host_whose_port_is_closed_to_agents_tells_its_own_prober(rig):
    rig.wait_until_whole()
    victim = rig.hosts[0]
    probe = f"import urllib.request as web; web.urlopen('{victim.worker}/healthz', timeout=30)"
    with rig.rule("input", f"ip saddr {BRIDGE} tcp dport {PORT} drop", victim):
        time.sleep(10)  # Twice as long as a host takes to notice other cuts.
        asked = subprocess.run([*victim.inside, sys.executable, "-c", probe], capture_output=True, timeout=60)
    assert b"503" in asked.stderr


def test_the_status_names_an_etcd_member_that_answers_and_has_no_leader(namespaces, tmp_path):
    with running_rig(tmp_path) as rig:
        leader = rig.etcd_leader()
        victim = next(host for host in rig.hosts if host is not leader)
        port = urlsplit(rig.config.etcd_urls(victim.name)[1]).port

        def is_named():
            problems = Status.from_json(rig.status(leader)).problems()
            return any("etcd" in each and victim.name in each for each in problems)

        with rig.rule("input", f"tcp dport {port} drop\ntcp sport {port} drop", victim):
            until(is_named, "the status to name it", 20)
            assert rig.status(leader)["etcd_left_out"] == [victim.name]
        until(lambda: not is_named(), "the member to come back")


def test_a_watcher_that_alone_loses_the_model_servers_says_so_in_an_idle_cluster(rig):
    rig.wait_until_whole()
    victim = rig.hosts[0]

    def problem():
        return fetch("GET", f"{victim.worker}/healthz").json.get("problem", "")

    with rig.rule("output", f"ip daddr {BRIDGE} tcp dport 8000 reject with tcp reset", victim):
        until(lambda: "cannot reach the model servers" in problem(), "/healthz")
    until(lambda: health(victim.worker), "the host to return")


def test_open_calls_leave_a_host_that_loses_the_other_hosts_and_the_model_servers(rig):
    rig.wait_until_whole()
    victim = rig.hosts[2]
    call, plain = (
        rig.send(victim, each, stub={"latency_s": 600}) for each in ({receipts.HEADER: "none"}, {})
    )
    with closing(call), closing(plain):
        until(lambda: any(each["generating"] == 2 for each in rig.status(victim)["workers"]), "both calls")
        with rig.rule("output", f'oifname "eth0" tcp sport != {PORT} drop', victim):
            assert call.has_bytes(30)
            assert call.answer().error == (503, "ledger_unavailable")
            assert not plain.has_bytes(0.5)  # It has nowhere else to go, and the outage may pass.


UNDER_EXEC = """
import json, os, urllib.request
body = {"model": "m", "messages": [{"role": "user", "content": "Hi"}], "stub": {"latency_s": 600}}
headers = {"Authorization": "Bearer " + os.environ["OPENAI_API_KEY"]}
url = os.environ["OPENAI_BASE_URL"] + "/chat/completions"
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
opener.open(urllib.request.Request(url, json.dumps(body).encode(), headers))
"""


def test_a_call_under_exec_leaves_such_a_host_as_soon(rig):
    def generates(host):
        return any(each["generating"] for each in rig.status(host)["workers"] if "generating" in each)

    rig.wait_until_whole()
    victim = rig.hosts[2]
    given = [f"ROLLOUT_URL={victim.worker}/r/relayed", f"ROLLOUT_KEY={rig.config.token}"]
    with process(["env", *given, ROLLBOOK, "exec", "--", sys.executable, "-c", UNDER_EXEC]):
        until(lambda: generates(victim), "the call")
        with rig.rule("output", f'oifname "eth0" tcp sport != {PORT} drop', victim):
            time.sleep(18)
            if not generates(rig.hosts[0]):
                pytest.fail("It has not moved.")
