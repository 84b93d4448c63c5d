"""One table of cases for both clients and a real cluster, behind each kind of proxy."""

import pytest

from rollbook.drill.settings import Proxy
from tests.support.http import bearer, fetch
from tests.support.proxies import in_front


@pytest.fixture(params=["nothing", "nginx", "haproxy"])
def fronts(request, stack, scene, tmp_path):
    """The URLs of the workers, or that of the example proxy in front of them."""
    if request.param == "nothing":
        return scene.cluster.workers
    return [stack.enter_context(in_front(Proxy(request.param, False), tmp_path, scene.cluster))]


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
