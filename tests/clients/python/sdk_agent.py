"""A tool loop on an official Python SDK, written as its users write one. Arguments: DIALECT STYLE."""

import json
import os
import sys

import anthropic
import openai

URL, KEY = os.environ["ROLLOUT_URL"], os.environ["ROLLOUT_KEY"]
PROMPTS = [os.environ["TASK"], "Thanks. Anything else?"]
SYSTEM = "Be brief."
SCHEMA = {"type": "object", "properties": {"city": {"type": "string"}, "days": {"type": "number"}}}


def weather(city: str, days: float = 1) -> str:
    """The forecast."""
    return f"Sun in {city}"


def chat(style):
    api = openai.OpenAI(base_url=f"{URL}/v1", api_key=KEY).chat.completions
    messages = [{"role": "system", "content": SYSTEM}]
    tools = [{"type": "function", "function": {"name": "weather", "parameters": SCHEMA}}]
    fields = {"model": "policy", "messages": messages, "tools": tools}

    def joined(chunks):
        text, calls = "", {}
        for delta in (choice.delta for chunk in chunks for choice in chunk.choices):
            text += delta.content or ""
            for piece in delta.tool_calls or ():
                function = {"name": piece.function.name, "arguments": ""}
                call = calls.setdefault(
                    piece.index, {"id": piece.id, "type": "function", "function": function}
                )
                call["function"]["arguments"] += piece.function.arguments or ""
        return {"role": "assistant", "content": text, "tool_calls": list(calls.values())}

    def ask():
        if style == "events":
            messages.append(joined(api.create(**fields, stream=True, stream_options={"include_usage": True})))
            return messages[-1]["tool_calls"]
        if style == "helper":
            with api.stream(**fields) as stream:
                message = stream.get_final_completion().choices[0].message
        else:
            message = api.create(**fields).choices[0].message
        messages.append(message.model_dump() if style == "dump" else message)
        return [call.model_dump() for call in message.tool_calls or ()]

    for prompt in PROMPTS:
        messages.append({"role": "user", "content": prompt})
        while calls := ask():
            for call in calls:
                result = weather(**json.loads(call["function"]["arguments"]))
                messages.append({"role": "tool", "tool_call_id": call["id"], "content": result})


def responses(style):
    api = openai.OpenAI(base_url=f"{URL}/v1", api_key=KEY).responses
    items = []
    tools = [{"type": "function", "name": "weather", "parameters": SCHEMA}]
    fields = {"model": "policy", "instructions": SYSTEM, "input": items, "tools": tools}
    fields["store"] = style == "previous"

    def ask():
        if style == "events":
            events = api.create(**fields, stream=True)
            output = [event.item for event in events if event.type == "response.output_item.done"]
        elif style == "helper":
            with api.stream(**fields) as stream:
                output = stream.get_final_response().output
        else:
            output = (response := api.create(**fields)).output
        if style == "previous":
            fields["previous_response_id"] = response.id
            items.clear()
        else:
            items.extend(item.model_dump() if style == "dump" else item for item in output)
        return [item for item in output if item.type == "function_call"]

    for prompt in PROMPTS:
        items.append({"role": "user", "content": prompt})
        while calls := ask():
            for call in calls:
                result = weather(**json.loads(call.arguments))
                items.append({"type": "function_call_output", "call_id": call.call_id, "output": result})


def messages(style):
    client, history = anthropic.Anthropic(base_url=URL, api_key=KEY), []
    fields = {"model": "policy", "system": SYSTEM, "messages": history, "max_tokens": 1000}
    tools = [{"name": "weather", "input_schema": SCHEMA}]

    def joined(events):
        blocks = []
        for event in events:
            if event.type == "content_block_start":
                blocks.append(event.content_block.to_dict())
            elif event.type == "content_block_delta":
                for key, piece in event.delta.model_dump(exclude={"type"}, exclude_none=True).items():
                    blocks[event.index][key] = blocks[event.index].get(key, "") + piece
            elif event.type == "content_block_stop" and "partial_json" in blocks[event.index]:
                blocks[event.index]["input"] = json.loads(blocks[event.index].pop("partial_json"))
        return blocks

    def ask():
        if style == "runner":
            runner = client.beta.messages.tool_runner(**fields, tools=[anthropic.beta_tool(weather)])
            for reply in runner:
                history.append({"role": "assistant", "content": reply.content})
                history.extend(filter(None, [runner.generate_tool_call_response()]))
            return []
        if style == "events":
            content = joined(client.messages.create(**fields, tools=tools, stream=True))
        elif style == "helper":
            with client.messages.stream(**fields, tools=tools) as stream:
                content = stream.get_final_message().content
        else:
            content = client.messages.create(**fields, tools=tools).content
        plain = [block if isinstance(block, dict) else block.model_dump() for block in content]
        history.append({"role": "assistant", "content": plain if style == "dump" else content})
        return [block for block in plain if block["type"] == "tool_use"]

    for prompt in PROMPTS:
        history.append({"role": "user", "content": prompt})
        while uses := ask():
            results = [
                {"type": "tool_result", "tool_use_id": use["id"], "content": weather(**use["input"])}
                for use in uses
            ]
            history.append({"role": "user", "content": results})


if __name__ == "__main__":
    {"chat": chat, "responses": responses, "messages": messages}[sys.argv[1]](sys.argv[2])
