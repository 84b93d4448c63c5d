"""One table of cases for both clients and a real cluster, behind each kind of proxy."""

import pytest

from rollbook.drill.settings import Proxy
from tests.agent.sandboxes import WAYS
from tests.agent.tunnel import Tunnel
from tests.support.http import bearer, fetch
from tests.support.proxies import in_front
from tests.support.waiting import until


@pytest.fixture(params=["nothing", "nginx", "haproxy"])
def fronts(request, stack, scene, tmp_path):
    """The URLs of the workers, or that of the example proxy in front of them."""
    if request.param == "nothing":
        return scene.cluster.workers
    return [stack.enter_context(in_front(Proxy(request.param, False), tmp_path, scene.cluster))]


@pytest.mark.parametrize("cut", [Tunnel.cut, Tunnel.drop_clients], ids=["both ends", "the client's end"])
def test_a_call_that_a_balancer_cuts_again_and_again_is_generated_once(stack, fronts, generating, cut):
    balancer = stack.enter_context(Tunnel(*fronts))
    sandboxes = generating(balancer.url, tuple(WAYS))
    for tries in 2, 3, 4:
        cut(balancer)
        until(lambda tries=tries: all(len(each.agent.fates()) >= tries for each in sandboxes), "the retries")
    for each in sandboxes:
        each.agent.let_generate()
        each.agent.wait_for_fate(each.reply(), "delivered")
        assert each.agent.generated == 1


def test_any_worker_says_whether_a_try_is_open(scene, fronts):
    agent = scene.agent()

    def said(named):
        headers = bearer(scene.cluster.token) | {"Rollbook-Awaited": named}
        answers = [fetch("POST", f"{url}/r/{agent.rollout}/v1/receipts", b"", headers) for url in fronts]
        return {each.headers["Rollbook-Open"] for each in answers}

    assert said("0:key") == {"0"}
    call = agent.generating({"Idempotency-Key": "key", "x-stainless-retry-count": "1"}, at=fronts[0])
    assert [said(each) for each in ("1:key", "2:key", "1:other")] == [{"1"}, {"0"}, {"0"}]
    call.close()
    agent.wait_for_fates("abandoned")
    assert said("1:key") == {"0"}
