"""Codex opens with two system messages, and Claude Code sends more later. Many templates take only one."""

from itertools import pairwise

import pytest

from rollbook.core.errors import ApiError
from rollbook.engines.workarounds.system_messages import Shape, without, without_developer
from rollbook.engines.workarounds.template_limits import TemplateLimits
from rollbook.wire.parsing.jsontext import dumps, loads
from tests.engines.support import samples
from tests.habits.parrot import assistant, call, system, user
from tests.wire.samples import generation


def strict(roles):
    return "developer" in roles or "system" in roles[1:] or any(a == b for a, b in pairwise(roles))


@pytest.fixture
def picky(scene_with):
    return scene_with(refuses=strict)


def sent(agent):
    return [body["messages"] for body in agent.upstream.requests[agent.rollout]]


def test_instructions_and_a_developer_message_become_one(picky):
    agent, rule = picky.agent(), {"role": "developer", "content": "No network."}
    first = call(agent, "responses", instructions="Fix it.", input=[rule, user("Go.")]).ok()
    call(agent, "responses", instructions="Fix it.", previous_response_id=first["id"], input="More.").ok()
    assert sent(agent)[0] == [system("Fix it.\n\nNo network."), user("Go.")]
    assert [len(sample.calls) for sample in samples(agent.ack_all())] == [2]


def test_a_later_one_stays_in_its_place_and_the_rollout_stays_one_sample(picky):
    agent = picky.agent()
    agent.messages = [{"role": "developer", "content": "Be kind."}, user("Go.")]
    for turn in range(4):
        agent.messages.append(system(f"It is turn {turn}."))
        agent.turn()
    assert sent(agent)[1] == [
        system("Be kind."),
        user("Go.\n\nIt is turn 0."),
        assistant("Fine."),
        user("Go on.\n\nIt is turn 1."),
    ]
    assert [len(sample.calls) for sample in samples(agent.ack_all())] == [4]


def test_a_template_that_takes_them_gets_them_even_after_another_refusal(scene):
    agent = scene.agent()
    agent.messages = asked = [system("One."), system("Two."), user("Go."), system("Three.")]
    worker = scene.cluster.next_worker()
    refusal = agent.ask(at=worker, complain="Too long.")
    assert (refusal.status, refusal.json["error"]["message"]) == (400, "Too long.")
    agent.turn(at=worker)
    assert sent(agent) == [asked]


def test_a_refusal_for_another_reason_too_gives_that_reason(picky):
    agent = picky.agent()
    agent.messages = [system("One."), system("Two."), user("Go.")]
    assert agent.ask(complain="Too long.").json["error"]["message"] == "Too long."


def test_only_what_is_refused_is_rewritten_and_no_part_is_lost():
    image, result = {"type": "image_url", "image_url": {"url": "a"}}, {"role": "tool", "content": "done"}
    asked = [system("One."), system("Two."), user([image]), system("Three."), result, system("Four.")]
    joined = user([image, {"type": "text", "text": "Three."}])
    assert without({Shape.LATER}, asked) == [*asked[:2], joined, result, user("Four.")]
    assert without({Shape.SEVERAL_FIRST}, asked) == [system("One.\n\nTwo."), *asked[2:]]


@pytest.mark.parametrize("own", ["model", "chat_template", "chat_template_kwargs"])
async def test_what_one_template_refuses_changes_no_prompt_of_another(own):
    async def engine(body):
        roles = [message["role"] for message in loads(body)["messages"]]
        if loads(body).get(own) and strict(roles):
            raise ApiError(400, "refused", "No.")
        return roles

    limits, asked = TemplateLimits(), {"messages": [system("One."), user("Go."), system("Two.")]}
    assert await limits.generate(dumps(asked | {own: "picky"}), engine, engine) == ["system", "user"]
    assert await limits.generate(dumps(asked), engine, engine) == ["system", "user", "system"]


def developer(content):
    return {"role": "developer", "content": content}


def like_vllm(template):
    """For a template without the role `developer`, which is given as a function of the messages."""

    async def engine(body):
        messages = loads(body)["messages"]
        if any(each["role"] == "developer" for each in messages):
            texts = [each["content"] for each in messages if each["role"] in ("system", "developer")]
            messages = [
                system("\n\n".join(texts)),
                *(each for each in messages if each["content"] not in texts),
            ]
        return generation()._replace(prompt=dumps(template(messages)))

    return engine


def refusing(messages):
    if strict([each["role"] for each in messages]):
        raise ApiError(400, "refused", "No.")
    return messages


def dropping(messages):
    return [each for at, each in enumerate(messages) if not at or each["role"] != "system"]


@pytest.mark.parametrize(
    "template, first, last",
    [
        (list, "One.\n\nTwo.", [system("Three.")]),
        (refusing, "One.\n\nTwo.", [user("Three.")]),
        (dropping, "One.\n\nTwo.\n\nThree.", []),
    ],
)
@pytest.mark.parametrize("later", [system, developer])
async def test_a_developer_message_moves_no_later_one_that_can_stay_in_its_place(
    template, first, last, later
):
    engine, turn = like_vllm(template), [user("Go."), assistant("Fine.")]
    body = dumps({"messages": [developer("One."), system("Two."), *turn, later("Three.")]})
    made = await TemplateLimits().generate(body, engine, engine)
    assert loads(made.prompt) == [system(first), *turn, *last]


def test_messages_with_parts_are_joined_by_a_blank_line_too():
    def texts(*each):
        return [{"type": "text", "text": text} for text in each]

    asked = [system("One."), developer(texts("Two.", "Three.")), system(texts("Four."))]
    assert without({Shape.SEVERAL_FIRST}, asked) == [system(texts("One.\n\nTwo.", "Three.\n\nFour."))]


def test_the_first_ones_are_joined_as_vllm_joins_them_if_they_have_parts():
    parts = [{"type": "text", "text": text} for text in ("One.", "More.")]
    asked = [developer(parts), system(parts[:1]), user("Go."), system(parts)]
    assert without_developer(asked) == [system("One.\nMore.\n\nOne."), *asked[2:]]


async def test_a_template_that_has_the_role_gets_its_developer_messages():
    async def engine(body):
        return generation()._replace(prompt=dumps(loads(body)["messages"]))

    asked = [developer("One."), user("Go."), system("Two.")]
    assert (
        loads((await TemplateLimits().generate(dumps({"messages": asked}), engine, engine)).prompt) == asked
    )


def knowing(*levels):
    async def engine(body):
        if (level := loads(body)["reasoning_effort"]) not in levels:
            raise ApiError(400, "refused", f"Not {level}.")
        if b"Long" in body:
            raise ApiError(400, "refused", "Too long.")
        return generation()._replace(prompt=level)

    return engine


@pytest.mark.parametrize(
    "asked, known, got",
    [("xhigh", ["xhigh"], "xhigh"), ("xhigh", ["high"], "high"), ("max", ["high", "xhigh"], "xhigh")],
)
async def test_an_effort_is_lowered_only_as_far_as_the_server_needs(asked, known, got):
    limits, engine = TemplateLimits(), knowing(*known)
    with pytest.raises(ApiError, match="Too long"):
        await limits.generate(dumps({"messages": [user("Long.")], "reasoning_effort": asked}), engine, engine)
    made = await limits.generate(
        dumps({"messages": [user("Go.")], "reasoning_effort": asked}), engine, engine
    )
    assert made.prompt == got
    assert loads(made.added or b"{}").get("reasoning_effort", asked) == got
