"""A worker that has never seen a history finds its pieces in the ledger."""

import json
import random

import pytest

from rollbook import Rollbook
from rollbook.relay.pieces import IN_PIECES, Sent, Upload
from tests.support.cluster import running_cluster
from tests.support.dialects import DIALECTS, Chat, Speaker
from tests.support.http import bearer, fetch
from tests.support.scene import Scene
from tests.support.waiting import until

SPELLINGS = {"python": {}, "node": {"separators": (",", ":"), "ensure_ascii": False}}


def output(seed):
    rng = random.Random(seed)
    lines = [f"{n} {rng.random()}" + ' é {"a": "\\b"}' * (n % 200 == 100) for n in range(900)]
    return "\n".join(lines)


class Agent(Speaker):
    """It sends each request as one of our clients would that had just started from a disk."""

    spelling = SPELLINGS["node"]

    def upload(self, at):
        """Adds a turn, and returns its call with the share of the request that had to be sent."""
        answer, share = self.post(at, self.dialect.path, self.dialect.body(self.messages))
        seen = self.upstream.requests[self.rollout][-1]["messages"]
        assert [each["content"] for each in seen] == [each["content"] for each in self.messages]
        call, said = self.dialect.heard(answer.body, streamed=False)
        self.wait_for_fate(call, "delivered")
        self.messages = [*self.messages, said, {"role": "user", "content": output(len(self.messages))}]
        return call, share

    def post(self, at, path, body):
        whole = json.dumps(self.fields | body, **self.spelling).encode()
        upload, key, self.requests = Upload(whole, Sent()), random.randbytes(8).hex(), 0
        while True:
            self.requests += 1
            headers = bearer(self.cluster.token) | {"Idempotency-Key": key}
            headers |= {"Content-Encoding": IN_PIECES} if upload.in_pieces else {}
            answer = fetch("POST", f"{at}/r/{self.rollout}/v1/{path}", upload.body, headers)
            if not upload.again_after(answer.status, answer.body):
                assert answer.status == 200, answer
                return answer, len(upload.body) / len(whole)

    def with_history(self, at, turns=8):
        self.fields["stub"] = {"tokens": 600, "tool_calls": 0, "reasoning": False}
        self.messages = [{"role": "user", "content": output(0)}]
        return [self.upload(at)[0] for _ in range(turns)][-1]


@pytest.mark.parametrize("spelling", SPELLINGS)
@pytest.mark.parametrize("dialect", DIALECTS, ids=lambda dialect: dialect.name)
def test_another_worker_asks_for_little_more_than_the_new_turn(scene, dialect, spelling):
    agent, (first, second, *_) = Agent(scene, dialect), scene.cluster.workers
    agent.spelling = SPELLINGS[spelling]
    parent = agent.with_history(first)
    call, share = agent.upload(second)
    assert share < 0.2 and agent.requests == 1 and agent.link(call) == ("verified", parent)


@pytest.mark.parametrize("spelling", SPELLINGS)
def test_another_worker_finds_a_prompt_of_token_ids(scene, spelling):
    agent, rng, prompt, calls = Agent(scene, Chat), random.Random(0), [], []
    agent.spelling, (first, second, *_) = SPELLINGS[spelling], scene.cluster.workers
    for worker, more in (first, 30_000), (first, 3000), (first, 3000), (second, 1000):
        prompt += rng.choices(range(100, 356), k=more)
        answer, share = agent.post(worker, "completions", {"prompt": prompt, "return_token_ids": True})
        assert scene.upstream.requests[agent.rollout][-1]["prompt"] == prompt
        prompt += answer.json["choices"][0]["token_ids"]
        agent.wait_for_fate(answer.id, "delivered")
        calls.append(answer.id)
    assert share < 0.15 and agent.link(calls[-1]) == ("verified", calls[-2])


def test_an_edited_history_is_not_mended_from_the_ledger(scene):
    agent, (first, second, *_) = Agent(scene, Chat), scene.cluster.workers
    agent.with_history(first)
    agent.messages[4] = {"role": "user", "content": agent.messages[4]["content"].replace("500 ", "501 ")}
    call, share = agent.upload(second)
    assert share < 0.3 and agent.link(call) == ("unresolved", "no_match")


def test_the_rows_of_another_rollout_are_not_searched(scene):
    agent, other, worker = Agent(scene, Chat), Agent(scene, Chat), scene.cluster.workers[0]
    agent.with_history(worker, turns=4)
    other.messages = agent.messages
    assert other.upload(worker)[1] > 0.9


def test_in_a_new_cluster_a_rollouts_own_worker_has_its_pieces_before_it_calls(upstream, tmp_path):
    def started(name):
        options = ["--archive", tmp_path / "archive"]
        return running_cluster(tmp_path / name, hosts=1, workers=2, upstreams=[upstream.url], options=options)

    def kept(worker):
        lines = new.get("/metrics", at=worker).body.splitlines()
        return next(float(line.split()[1]) for line in lines if line.startswith(b"rollbook_kept_piece_bytes"))

    (tmp_path / "archive").mkdir()
    with started("old") as old:
        parent = (agent := Agent(scene := Scene(old, upstream), Chat)).with_history(old.workers[0])
        Rollbook.from_dir(old.dir).save(scene.checkpoint().take().name)
    with started("new") as new:
        agent.cluster, book = new, Rollbook.from_dir(new.dir)
        book.resume()
        own = book.base_url(agent.rollout).partition("/r/")[0]
        until(lambda: kept(own) > len(json.dumps(agent.messages[:-1])), "its pieces")
        assert sum(map(kept, new.workers)) == kept(own)
        call, share = agent.upload(own)
        assert share < 0.2 and agent.requests == 1 and agent.link(call) == ("verified", parent)
