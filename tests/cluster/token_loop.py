"""An agent that keeps its history as token ids."""

import pytest

from tests.support.http import Exchange, bearer
from tests.support.scene import Agent

either_route = pytest.mark.parametrize("route", ["v1/completions", "generate"])


class Loop(Agent):
    def __init__(self, scene, route="v1/completions", rollout=None):
        super().__init__(scene, rollout or scene.agent().rollout, {"stub": {"tokens": 8}})
        self.route, self.ids = route, [11, 12, 13]

    def send(self, headers=None, **fields):
        if self.route == "generate":
            own = {"input_ids": self.ids, "return_logprob": True}
        else:
            own = {"prompt": self.ids, "return_token_ids": True, "logprobs": 0}
        url = f"{self.cluster.next_worker()}/r/{self.rollout}/{self.route}"
        exchange = Exchange(
            "POST", url, self.fields | own | fields, bearer(self.cluster.token) | (headers or {})
        )
        self.scene.exchanges.append(exchange)
        return exchange

    def read(self, answer):
        """The call's id, and its reply's tokens and logprobs."""
        body = answer.ok()
        if self.route == "generate":
            rows = body["meta_info"]["output_token_logprobs"]
            assert [row[1] for row in rows] == body["output_ids"]
            return body["meta_info"]["id"], body["output_ids"], [row[0] for row in rows]
        choice = body["choices"][0]
        assert choice["prompt_token_ids"] == self.ids
        return body["id"], choice["token_ids"], choice["logprobs"]["token_logprobs"]

    def delivered(self, headers=None, **fields):
        answer = self.ask(headers, **fields)
        self.wait_for_fate(self.read(answer)[0], "delivered")
        return answer

    def take(self, answer):
        call, tokens, _ = self.read(answer)
        self.ids = [*self.ids, *tokens, 7, 8]
        return call
