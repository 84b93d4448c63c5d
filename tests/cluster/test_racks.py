"""Naming racks as an operator does, and what the doctor, the status and the balancers' check then say."""

import asyncio
import subprocess

import pytest

from rollbook import Rollbook
from rollbook.config import Config, ConfigError, Host, load
from rollbook.doctor import layout
from rollbook.host.etcd_member import needs_etcd
from tests.cluster.support import column, operate
from tests.support.cluster import ROLLBOOK, running_cluster
from tests.support.http import bearer, fetch
from tests.support.waiting import until


def init(directory, hosts, *racks):
    command = [ROLLBOOK, "init", "--host", hosts, "--upstream", "http://gpu/v1"]
    command += [f"--rack={each}" for each in racks]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True)


def test_init_writes_the_racks_and_etcd_is_founded_across_them(tmp_path):
    init(tmp_path, "a0,a1,a2=192.0.2.1,b0=[2001:db8::1]:9000,b1,c0:8500", "a=a0,a1, a2", "b=b0,b1", "c=c0")
    config = load(path := tmp_path / "rollbook.toml")
    assert "".join(config.racks().values()) == "aaabbc"
    assert config.site("b0") == ("2001:db8::1", 9000)
    assert sorted(config.racks()[host] for host in config.etcd_members()) == list("aabbc")
    path.write_text(path.read_text().replace('rack = "c"', 'rack = "row 3"'))
    with pytest.raises(ConfigError, match="A rack is named by"):
        load(path)


@pytest.mark.parametrize(
    ("racks", "words"),
    [
        (["r1"], "NAME=HOST,HOST"),
        (["r1=b"], "no --host"),
        (["r1=a", "r2=a"], "two racks"),
        (["row 3=a"], "A rack is named by"),
    ],
)
def test_a_misplaced_rack_is_named_and_writes_nothing(tmp_path, racks, words):
    assert words in init(tmp_path, "a", *racks).stderr
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(
    ("racks", "level", "words"),
    [
        ("--", "warn", "the loss of one stops"),
        ("---", "ok", "any host."),
        ("------", "warn", "no host names one"),
        ("aabbc-", "warn", "h5 name"),
        ("aaabbb", "warn", "only 2"),
        ("aaabbcc", "ok", "any of its 3 racks"),
        ("aaaabbbbccccd", "ok", "any of its 4 racks"),
        ("aaaabbbbc", "warn", "rack c stores 3.0 times"),
    ],
)
def test_the_doctor_says_what_a_layout_survives(racks, level, words):
    hosts = [Host(f"h{n}", rack=rack.strip("-") or None) for n, rack in enumerate(racks)]
    finding = layout.survives(Config("t" * 16, hosts, ["http://gpu/v1"]))
    assert finding.level == level
    assert words in finding.found


def test_a_host_that_has_run_with_no_member_needs_no_etcd_until_it_has_a_seat(tmp_path):
    config = Config("t" * 16, [Host(f"h{n}") for n in range(5)], ["http://gpu/v1"], dir=str(tmp_path))
    (config.host_dir("h3") / "ledger").mkdir(parents=True)
    assert "h3" in config.etcd_members()
    assert not asyncio.run(needs_etcd(config, "h3"))
    (config.host_dir("h3") / "etcd-seats.json").write_text('{"seats": ["h0", "h1", "h3"]}')
    assert asyncio.run(needs_etcd(config, "h3"))


def test_the_status_follows_the_racks_and_a_stalled_shard_leaves_a_worker_ready(tmp_path):
    with running_cluster(tmp_path / "run", hosts=4, workers=1, options=["--racks", 2]) as cluster:
        book = Rollbook.from_dir(cluster.dir)
        until(lambda: "there are only 2" in " ".join(book.status().warnings()), "a warning")
        assert "A rack is named by" in operate(cluster, "add", "h3", "--rack", "row 3", code=1)
        hosts = operate(cluster, "add", "h3", "--rack", "r2")
        assert column(hosts, "rack") == load(cluster.dir / "rollbook.toml").racks()
        assert column(hosts, "copies") == {"h0": 12, "h1": 12, "h2": 24, "h3": 24}
        until(lambda: str(book.status().layout) == "survives the loss of any rack", "the status")

        for host in cluster.hosts[2:]:
            host.kill()
        worker = cluster.hosts[0].workers[0]
        until(lambda: fetch("GET", f"{worker}/healthz").status == 503, "its copies to stall")
        assert fetch("GET", f"{worker}/readyz").status == 200
        status = fetch("GET", f"{worker}/v1/status", None, bearer(cluster.token)).json
        assert status["layout"]["survives"] == "nothing"
