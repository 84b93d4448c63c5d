"""Agents on the official SDKs, with their default settings. Each converses until stdin closes.

The first line of stdin is a JSON list of them. Each line of stdout is one call, or an agent's death.
"""

import asyncio
import json
import os
import random
import sys
import threading
import time

stop = threading.Event()


def report(agent, **event):
    os.write(1, f"{json.dumps({'rollout': agent['rollout'], **event})}\n".encode())


def asker(agent):
    """A function from a history to the reply's id and text."""
    options = {"api_key": agent["key"], "base_url": agent["url"]}
    if agent["failover"]:
        from rollbook.agent import AsyncHttpClient, HttpClient

        options["http_client"] = AsyncHttpClient() if agent["sdk"] == "anthropic" else HttpClient()
    if agent["sdk"] == "openai":
        from openai import OpenAI

        create = OpenAI(**options).chat.completions.create
        return lambda history: (
            (reply := create(model="m", messages=history)).id,
            reply.choices[0].message.content,
        )

    from anthropic import AsyncAnthropic

    client, runner = (
        AsyncAnthropic(**options | {"base_url": agent["url"].removesuffix("/v1")}),
        asyncio.Runner(),
    )

    async def ask(history):
        async with client.messages.stream(model="m", messages=history, max_tokens=999) as stream:
            reply = await stream.get_final_message()
        return reply.id, reply.content[0].text

    return lambda history: runner.run(ask(history))


def converse(agent, ask):
    history = [{"role": "user", "content": f"Work on {agent['rollout']}."}]
    while not stop.is_set():
        began = time.time()
        try:
            call, text = ask(history)
        except Exception as error:
            return report(agent, died=f"{error!r} from {error.__cause__!r}")
        report(agent, call=call, began=began, ended=time.time())
        history += [{"role": "assistant", "content": text}, {"role": "user", "content": "Go on."}]
        stop.wait(random.uniform(0, 2 * agent["tool_s"]))
    return None


if __name__ == "__main__":
    threads = [threading.Thread(target=converse, args=(each, asker(each))) for each in json.loads(input())]
    for thread in threads:
        thread.start()
    sys.stdin.read()
    stop.set()
    for thread in threads:
        thread.join()
