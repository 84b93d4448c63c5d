"""A tool loop on LiteLLM, written as its users write one. Arguments: PROVIDER STYLE."""

import json
import os
import sys

# Without these, it downloads a price list and a list of headers.
os.environ.update(LITELLM_LOCAL_MODEL_COST_MAP="True", LITELLM_LOCAL_ANTHROPIC_BETA_HEADERS="True")

import litellm

provider, style = sys.argv[1:]
schema = {"type": "object", "properties": {"city": {"type": "string"}, "days": {"type": "number"}}}
messages = [{"role": "system", "content": "Be brief."}]


def ask():
    reply = litellm.completion(
        model=f"{provider}/policy",
        api_base=os.environ["ROLLOUT_URL"] + ("" if provider == "anthropic" else "/v1"),
        api_key=os.environ["ROLLOUT_KEY"],
        messages=messages,
        tools=[{"type": "function", "function": {"name": "weather", "parameters": schema}}],
        stream=style == "events",
    )
    if style == "events":
        reply = litellm.stream_chunk_builder(list(reply))
    message = reply.choices[0].message
    messages.append(message.model_dump() if style == "events" else message)
    return message.tool_calls


for prompt in os.environ["TASK"], "Thanks. Anything else?":
    messages.append({"role": "user", "content": prompt})
    while calls := ask():
        for call in calls:
            city = json.loads(call.function.arguments)["city"]
            messages.append({"role": "tool", "tool_call_id": call.id, "content": f"Sun in {city}"})
