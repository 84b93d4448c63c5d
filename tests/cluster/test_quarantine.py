"""An operator's quarantine, and what an automatic one does to an SDK. The simulator has the verdicts."""

import subprocess
import time

import openai
import pytest

from rollbook import RequestRejected, Rollbook
from tests.support.cluster import ROLLBOOK, running_cluster
from tests.support.http import bearer, fetch
from tests.support.waiting import until


def test_a_host_is_kept_out_through_a_restart_until_it_is_released(own_scene):
    cluster, (agent,) = own_scene.cluster, own_scene.agents(1)
    book, victim = Rollbook.from_dir(cluster.dir), cluster.hosts[0].workers[0]

    def command(*words):
        return subprocess.run([ROLLBOOK, *words, "--dir", cluster.dir], capture_output=True, text=True)

    under_way = agent.generating(at=victim)
    assert "The host h0 is quarantined" in command("host", "quarantine", "h0").stdout
    assert under_way.answer().error == agent.ask(at=victim).error == (503, "worker_quarantined")
    agent.let_generate()
    until(lambda: not book.hosts().find("h0").leads, "its leads to move")
    assert not any(book.base_url(f"r{n}").startswith(victim) for n in range(30))
    with book.checkpoint("without-it"):
        pass
    with pytest.raises(RequestRejected, match="too_few_hosts"):
        book.quarantine_host("h1")
    metrics = "".join(cluster.get("/metrics", at=each).body.decode() for each in cluster.workers)
    assert 'rollbook_cluster_quarantined{host="h0",reason="operator"} 1.0' in metrics

    cluster.stop()
    cluster.start()
    status = command("status")
    assert status.returncode == 5 and "`rollbook host release h0`" in status.stdout
    assert not cluster.post("/v1/hosts/h0/release", at=victim).ok()["hosts"][0]["quarantined"]
    cluster.wait_until_healthy()
    assert agent.ask(at=victim).status == 200


@pytest.fixture
def flapped(tmp_path):
    """A cluster, and a worker there that has just been quarantined for 5 s."""
    with running_cluster(tmp_path / "run", workers=1, options=["--quarantine", 5]) as cluster:
        other, host = cluster.hosts[0].workers[0], cluster.hosts[-1]
        for _ in range(2):
            cluster.wait_until_healthy()
            time.sleep(1)  # A keeper blames only a worker that it has seen alive.
            host.freeze()
            until(lambda: cluster.get("/r/r/v1/workers", at=other).ok()["absent"], "its eviction")
            host.thaw()
        until(lambda: "quarantined" in fetch("GET", f"{host.workers[0]}/healthz").body.decode(), "word of it")
        yield cluster, host.workers[0]


def ask_by_sdk(cluster, worker):
    with openai.OpenAI(base_url=f"{worker}/r/r/v1", api_key=cluster.token) as sdk:
        return sdk.chat.completions.create(model="m", messages=[{"role": "user", "content": "Hi"}])


def test_an_sdk_with_one_url_outlives_a_first_quarantine(flapped):
    cluster, worker = flapped
    body = {"model": "m", "messages": [{"role": "user", "content": "Hi"}]}
    headers = bearer(cluster.token) | {"x-stainless-retry-count": "0", "Host": "balancer.example"}
    proxied = fetch("POST", f"{worker}/r/r/v1/chat/completions", body, headers)
    assert (*proxied.error, proxied.headers["Retry-After"]) == (503, "worker_quarantined", "1")
    assert ask_by_sdk(cluster, worker).choices


@pytest.mark.xfail(strict=True, raises=openai.InternalServerError, reason="Its retries are spent first.")
def test_an_sdk_with_one_url_outlives_a_quarantine_that_lasts(tmp_path):
    with running_cluster(tmp_path / "run", workers=1) as cluster:
        Rollbook(cluster.hosts[0].workers, cluster.token).quarantine_host("h0")
        assert ask_by_sdk(cluster, cluster.hosts[0].workers[0]).choices
