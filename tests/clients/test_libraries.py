"""The official SDKs and LiteLLM, each through a tool loop with a checkpoint in the middle."""

import pytest

from tests.clients.harness import check_line, ids, recipes, token_breaks
from tests.clients.programs import HELD, LAST, REPLIES, TASK, program_for

STYLES = {
    "python chat": "plain dump events helper",
    "python responses": "plain dump events helper previous",
    "python messages": "plain dump events helper runner",
    "node chat": "plain events helper runner",
    "node responses": "plain events helper previous",
    "node messages": "plain events helper runner",
    "litellm openai": "plain events",
    "litellm hosted_vllm": "plain events",
    "litellm anthropic": "plain events",
}
RESPELLED = {
    # These leave out the reasoning.
    "python chat events": [1, 3, 5],
    "node chat events": [1, 3, 5],
    "node chat runner": [1, 3, 5],
    "node messages": [1],  # It writes 1.0 as 1.
    "litellm anthropic": [3],  # It leaves out blank text.
}
"""The calls that are verified although their tokens do not extend their parent's."""


@pytest.mark.parametrize(
    "case", [f"{client} {style}" for client in STYLES for style in STYLES[client].split()]
)
def test_every_continuation_is_verified_and_every_reply_trained_on(sandbox, case):
    client, *arguments = case.split()
    sandbox.model.follow([{"replies": REPLIES}])
    sandbox.run_through_checkpoint([*program_for(client), *arguments], TASK, HELD)
    check_line(line := sandbox.line_to(LAST), REPLIES)
    assert len(sandbox.rows()) == len(REPLIES)
    assert token_breaks(line) == next((at for start, at in RESPELLED.items() if case.startswith(start)), [])
    assert sandbox.finish() == ids(line)


def test_the_last_reply_of_an_agent_that_did_not_exit_cleanly_is_not_trained_on(sandbox):
    sandbox.model.follow([{"replies": REPLIES}])
    sandbox.run([*program_for("python"), "chat", "plain"], TASK)
    assert sandbox.finish(status=137) == ids(sandbox.line_to(LAST)[:-1])


@pytest.mark.parametrize(
    "client, heading", [("python", "Python SDKs"), ("node", "Node SDKs"), ("litellm", "LiteLLM")]
)
def test_the_manual_s_recipe(sandbox, client, heading):
    interpreter, example = program_for(client)
    [recipe] = recipes(heading)
    (file := sandbox.work / ("recipe.mjs" if client == "node" else "recipe.py")).write_text(recipe)
    (sandbox.work / "node_modules").symlink_to(example.with_name("node_modules"))
    sandbox.model.follow([{"replies": [{"text": LAST}]}])
    sandbox.run([interpreter, file], TASK)
    assert [(row["fate"], row["reply"]["content"]) for row in sandbox.rows().values()] == [
        ("delivered", LAST)
    ] * 3
