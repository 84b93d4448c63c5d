"""A restarting worker sends rollbook's own clients away only while another may serve them."""

from types import SimpleNamespace

import pytest

from rollbook.config import Config, Host
from rollbook.core.cluster.run import Run
from rollbook.server.calls.signpost import Signpost


@pytest.mark.parametrize(
    ("hosts", "tries", "is_served"), [(1, 0, True), (3, 0, False), (3, 1, False), (3, 2, True)]
)
def test_a_client_is_served_once_it_has_had_no_luck_with_the_other_hosts(hosts, tries, is_served):
    listed = [
        Host(name=f"h{n}", address="127.0.0.1", port=8000 + 100 * n, dir=f"/h{n}") for n in range(hosts)
    ]
    config = Config(token="a-token-for-tests", upstreams=["http://127.0.0.1:1/v1"], hosts=listed, workers=1)
    run = Run("c", tuple(each.name for each in listed), 1, roster={f"h{n}/w0": n + 1 for n in range(hosts)})
    process = SimpleNamespace(name="h0/w0", host="h0", view=SimpleNamespace(run=run))
    worker = SimpleNamespace(process=process, draining=True, refusal=None, has_successor=True)
    headers = {"host": "127.0.0.1:8000", "rollbook-receipts": "none", "x-stainless-retry-count": str(tries)}
    refusal = Signpost(config, worker, "http://127.0.0.1:8000").answer(headers, "/r/r/v1/messages", "r")
    assert (refusal is None) == is_served
