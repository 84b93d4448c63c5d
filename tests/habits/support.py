"""What the tests of this folder share."""

from tests.habits.parrot import assistant, user

CAT, DOG, LARGE = (f"data:image/png;base64,{data}" for data in ("Y2F0", "ZG9n", "AAAA" * 2**19))


def picture(url):
    return {"type": "image_url", "image_url": {"url": url}}


GO_ON = {"continue_final_message": True, "add_generation_prompt": False}


def prefilled(agent, start, **fields):
    return agent.delivered(messages=[*agent.messages, assistant(start)], **GO_ON, **fields)


def go_on(agent, reply, content="Next."):
    agent.messages = [*agent.messages, assistant(reply), user(content)]


def last_sent(agent):
    return agent.upstream.requests[agent.rollout][-1]["messages"]


def references(response):
    return [{"type": "item_reference", "id": item["id"]} for item in response["output"]]
