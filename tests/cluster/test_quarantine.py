"""An operator's quarantine, through each interface. The simulator has the automatic ones."""

import subprocess

import pytest

from rollbook import RequestRejected, Rollbook
from tests.support.cluster import ROLLBOOK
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
