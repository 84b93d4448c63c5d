"""Agents with a stock SDK and one URL, which call for as long as a block lasts."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import openai

from tests.support.waiting import until

HELLO = {"model": "m", "messages": [{"role": "user", "content": "Hi"}]}


@contextmanager
def agents_calling(cluster, name_of):
    """At each worker, an SDK that follows redirects and one that does not. Yields their replies' ids."""
    over, replies = threading.Event(), {}

    def call_on(name, url, follows):
        client = openai.DefaultHttpxClient(follow_redirects=follows, trust_env=False)
        with openai.OpenAI(base_url=url, api_key=cluster.token, http_client=client) as sdk:
            while not over.wait(0.05):
                replies[name].append(sdk.chat.completions.create(**HELLO).id)

    with ThreadPoolExecutor(2 * len(cluster.workers)) as pool:
        agents = []
        for worker in cluster.workers:
            for follows in True, False:
                replies[name := name_of(len(replies))] = []
                agents.append(pool.submit(call_on, name, f"{worker}/r/{name}/v1", follows))

        def each_calls_again():
            before = {name: len(ids) for name, ids in replies.items()}
            until(
                lambda: (
                    any(each.done() for each in agents) or all(len(replies[n]) > before[n] for n in before)
                ),
                cluster.logs,
            )

        try:
            each_calls_again()
            yield replies
            each_calls_again()
        finally:
            over.set()
        for agent in agents:
            agent.result()
