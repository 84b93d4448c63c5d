"""Real clients that have only the URL of a worker that is quarantined."""

import pytest

from rollbook import Rollbook
from tests.clients.harness import check_line, ids
from tests.clients.programs import HELD, LAST, REPLIES, TASK, program_for
from tests.support.waiting import until


@pytest.fixture
def book(sandbox):
    yield (book := Rollbook.from_dir(sandbox.cluster.dir))
    book.release_host("h0")
    sandbox.cluster.wait_until_healthy()


@pytest.mark.parametrize(
    "case",
    ["python messages events", "node chat events", "litellm hosted_vllm plain", "exec python chat plain"],
)
def test_a_client_goes_on_when_its_worker_is_quarantined_in_the_middle_of_a_call(sandbox, book, case):
    client, *arguments = case.removeprefix("exec ").split()
    relay = ["rollbook", "exec", "--"] * case.startswith("exec")
    model, sandbox.worker = sandbox.model, sandbox.cluster.hosts[0].workers[0]
    model.follow([{"replies": REPLIES}])
    model.stall_on, model.stalling = HELD, False
    with sandbox.running([*relay, *program_for(client), *arguments], TASK + " Think." * 17_000):
        until(lambda: model.stalling, "the call that is to be under way")
        book.quarantine_host("h0")
        model.stall_on = None
    book.release_host("h0")
    sandbox.cluster.wait_until_healthy()
    check_line(line := sandbox.line_to(LAST), REPLIES)
    assert sandbox.finish() == ids(line)
