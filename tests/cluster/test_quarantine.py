"""An operator's quarantine, and what an automatic one does to an SDK. The simulator has the verdicts."""

import shutil
import subprocess
import time

import openai
import pytest

from rollbook import RequestRejected, Rollbook
from rollbook.drill.races.proxies import running_proxy
from rollbook.drill.settings import Proxy
from rollbook.server import auth
from tests.support.cluster import ROLLBOOK, running_cluster
from tests.support.http import bearer, fetch
from tests.support.tools import missing
from tests.support.waiting import until

HELLO = {"model": "m", "messages": [{"role": "user", "content": "Hi"}]}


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


@pytest.fixture(scope="module")
def lasting(tmp_path_factory):
    """A cluster, and a worker there that an operator has quarantined."""
    with running_cluster(tmp_path_factory.mktemp("lasting") / "run", workers=1) as cluster:
        Rollbook(cluster.hosts[0].workers, cluster.token).quarantine_host("h0")
        yield cluster, cluster.hosts[0].workers[0]


def test_an_sdk_with_one_url_outlives_a_quarantine_that_lasts(lasting):
    assert ask_by_sdk(*lasting).choices


def redirect(worker, rollout, key, retry=0):
    headers = bearer(key) | {"x-stainless-lang": "python", "x-stainless-retry-count": str(retry)}
    return fetch("POST", f"{worker}/r/{rollout}/v1/chat/completions", HELLO, headers)


def test_a_redirect_opens_only_its_own_path_and_shows_no_key(lasting):
    cluster, worker = lasting
    for key in cluster.token, Rollbook.from_dir(cluster.dir).key("mine"):
        url = redirect(worker, "mine", key).headers["Location"]
        assert key[-20:] not in url and fetch("POST", url, HELLO).ok()
        others = url.replace("/mine/", "/yours/"), url.replace("chat/", ""), url.replace("pass=", "pass=9")
        assert {fetch("POST", each, HELLO).error for each in others} == {(401, "invalid_api_key")}
    assert redirect(worker, "yours", key).error == (401, "invalid_api_key")


def test_a_pass_that_has_expired_is_worth_a_retry(lasting, monkeypatch):
    cluster, _ = lasting
    monkeypatch.setattr(auth, "PASS_S", -1)
    target = auth.with_pass(
        {"x-api-key": cluster.token}, "/r/late/v1/chat/completions", cluster.token, "late"
    )
    assert fetch("POST", cluster.hosts[1].workers[0] + target, HELLO).error == (503, "worker_quarantined")


def test_a_redirect_does_not_serve_an_agent_that_a_rewind_replaced(lasting):
    cluster, worker = lasting
    book = Rollbook.from_dir(cluster.dir)

    def ask(key):
        return fetch("POST", redirect(worker, "rewound", key).headers["Location"], HELLO)

    ask(old := book.key("rewound")).ok()
    with book.checkpoint("before"):
        pass
    [rewound] = book.rewind({"rewound": 1}, to="before")
    assert ask(old).error == (410, "agent_replaced") and ask(rewound.key).ok()


def test_a_retry_is_redirected_to_another_worker(lasting):
    cluster, worker = lasting
    answers = [redirect(worker, "r", cluster.token, retry) for retry in (0, 0, 3)]
    first, again, retry = (each.headers["Location"].partition("/r/")[0] for each in answers)
    assert first == again and {worker, first, retry} == set(cluster.workers)


async def test_no_redirect_leads_an_agent_around_nginx(lasting, tmp_path):
    cluster, worker = lasting
    if not shutil.which("nginx"):
        missing("This machine has no nginx.")
    async with running_proxy(Proxy("nginx"), tmp_path / "proxy", [worker]) as url:
        answer = redirect(url, "r", cluster.token)
    assert answer.error == (503, "worker_quarantined") and "Location" not in answer.headers


@pytest.mark.parametrize("sign", [{"Connection": "close"}, {"X-Forwarded-For": "127.0.0.1"}])
def test_nor_around_a_proxy_that_names_the_worker_as_the_host(lasting, sign):
    cluster, worker = lasting
    headers = bearer(cluster.token) | {"x-stainless-lang": "python"} | sign
    answer = fetch("POST", f"{worker}/r/r/v1/chat/completions", HELLO, headers)
    assert answer.error == (503, "worker_quarantined")
