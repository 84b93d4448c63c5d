"""The third promise for a loop of token ids whose tool prints something else after a restore."""

import pytest

from tests.independent.cluster import until
from tests.independent.habits import AnyModel, reply_of, request_of
from tests.independent.older import PROGRAM, drive
from tests.independent.wire import Exchange
from tests.support.ports import port_block


@pytest.fixture(scope="module")
def linked(tmp_path_factory):
    """By what had become of the call that it asks otherwise: is its first new call linked to its last?"""
    found = {}

    def script(b):
        def send(rollout, history, asking):
            path, body = request_of("ids", history, asking)
            return Exchange(
                b.cluster.urls[0], "POST", f"/r/{rollout}/v1/{path}", b.cluster.key(rollout), body
            )

        had = {r: reply_of("ids", send(r, [], "q1 0 0 1").done().json) for r in ("owed", "discarded")}
        held = send("owed", [("q1 0 0 1", had["owed"])], "q2 2 0 1")
        until(lambda: len(b.model.generations) == 3, "the call at the model")
        b.step("c", "prepare", drain_s=10)
        b.step("c", "commit")
        held.done()
        send("discarded", [("q1 0 0 1", had["discarded"])], "q2 0 0 1").done()
        b.step("c", "restore")
        for rollout, reply in had.items():
            call = send(rollout, [("q1 0 0 1", reply)], "q3 0 0 1").done().json["id"]
            found[rollout] = b.row(rollout, call)["parent"]["id"] == reply["id"]

    with port_block() as port:
        drive(PROGRAM, tmp_path_factory.mktemp("ids"), port, "sqlite", script, model=AnyModel)
    return found


def test_a_restored_loop_of_ids_links_to_its_last_call_though_a_discarded_one_went_on_from_it(linked):
    assert linked["discarded"]


def test_a_restored_loop_of_ids_links_to_its_last_call_though_an_owed_one_went_on_from_it(linked):
    assert linked["owed"]
