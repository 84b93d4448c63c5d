"""Agents and a trainer for one test, under names of their own so that tests can share a cluster."""

import itertools
import json

from tests.support.http import Exchange, bearer
from tests.support.waiting import PATIENCE_S, until

RETRY = {"x-stainless-retry-count": "1"}
LONG_REPLY = {"tokens": 20_000}
"""Far more than a narrow client takes without reading."""

_serials = itertools.count(1)


class Agent:
    """One rollout's client. Its history changes only in `take`, so sending twice repeats a request."""

    def __init__(self, scene, rollout, fields):
        self.scene, self.cluster, self.upstream = scene, scene.cluster, scene.upstream
        self.rollout = rollout
        self.fields = {"model": "stub", "user": rollout, **fields}
        self.messages = [{"role": "user", "content": "Fix the failing test."}]

    def snapshot(self):
        """The agent as a sandbox snapshot taken now would bring it back."""
        clone = Agent(self.scene, self.rollout, self.fields)
        clone.messages = list(self.messages)
        return clone

    def send(self, headers=None, *, at=None, prefix="", narrow=False, slow=False, **fields):
        url = f"{at or self.cluster.next_worker()}{prefix}/r/{self.rollout}/v1/chat/completions"
        body = {**self.fields, "messages": self.messages, **fields}
        headers = bearer(self.cluster.token) | (headers or {})
        exchange = Exchange("POST", url, body, headers, narrow=narrow, slow=slow)
        self.scene.exchanges.append(exchange)
        return exchange

    def ask(self, headers=None, **options):
        return self.send(headers, **options).answer()

    def take(self, answer):
        """Continues from this reply, and returns its call's id."""
        calls = answer.message.get("tool_calls") or []
        results = [{"role": "tool", "tool_call_id": call["id"], "content": "done"} for call in calls]
        self.messages = [
            *self.messages,
            answer.message,
            *(results or [{"role": "user", "content": "Go on."}]),
        ]
        return answer.id

    def turn(self, **options):
        return self.take(self.delivered(**options))

    def delivered(self, headers=None, **options):
        """Asks, and waits until the ledger knows that the reply arrived."""
        answer = self.ask(headers, **options)
        self.wait_for_fate(answer.id, "delivered")
        if answer.id in self.scene.replies:  # A replay had that fate already. This waits for its own send.
            self.cluster.get(f"/v1/rollouts/{self.rollout}/samples")
        self.scene.replies.add(answer.id)
        return answer

    def generating(self, headers=None, **options):
        """Sends a call that stays at the model until `let_generate`."""
        before = self.generated
        self.upstream.stalled.add(self.rollout)
        exchange = self.send(headers, **options)
        until(lambda: self.generated > before, "the call to reach the model")
        return exchange

    def let_generate(self):
        self.upstream.stalled.discard(self.rollout)

    def being_sent(self, headers=None, **options):
        """Sends a call whose reply gets stuck on its way. Returns the exchange and the call's id."""
        self.fields["stub"] = LONG_REPLY
        before = set(self.rows())
        exchange = self.send(headers, narrow=True, **options)
        assert exchange.has_bytes(PATIENCE_S)
        [call] = set(self.rows()) - before
        return exchange, call

    def cut_off(self, headers=None):
        exchange, call = self.being_sent(headers)
        exchange.reset()
        self.wait_for_fate(call, "abandoned")
        return call

    def in_doubt(self, headers=None):
        """Kills the worker that is sending a reply. Returns the exchange and the call's id."""
        worker = self.cluster.next_worker()
        exchange, call = self.being_sent(headers, at=worker)
        self.cluster.kill_worker(worker)
        self.wait_for_fate(call, "in_doubt")
        return exchange, call

    @property
    def generated(self):
        """How many of its requests have reached the model."""
        return len(self.upstream.requests[self.rollout])

    def tell(self, action, **body):
        return self.cluster.post(f"/v1/rollouts/{self.rollout}/{action}", **body)

    def ack(self, *calls):
        for call in calls:
            self.tell("ack", call=call).ok()

    def ack_all(self):
        """For a test whose agent used every reply, and that is not about proofs."""
        self.ack(*self.rows())
        return self

    def rows(self, query=""):
        return {
            row["id"]: row for row in self.cluster.get(f"/v1/rollouts/{self.rollout}/calls{query}").rows()
        }

    def fates(self):
        return {call: row["fate"] for call, row in self.rows().items()}

    def link(self, call):
        parent = self.rows()[call]["parent"]
        return parent["link"], parent["reason"] if parent["link"] == "unresolved" else parent["id"]

    def wait_for_fate(self, call, fate):
        until(lambda: self.fates().get(call) == fate, lambda: f"{call} to be {fate}: {self.fates()}")

    def wait_for_fates(self, *fates):
        until(lambda: sorted(self.fates().values()) == sorted(fates), lambda: f"{fates}: {self.fates()}")


class Checkpoint:
    """A name. The methods that are named after requests return the answer, whatever it is."""

    def __init__(self, scene, name):
        self.scene, self.cluster, self.name = scene, scene.cluster, name
        self.path = f"/v1/checkpoints/{name}"
        self._epochs = set()

    def prepare(self, **body):
        answer = self.cluster.post(f"{self.path}/prepare", **body)
        if answer.status == 200:
            self._epochs.add(answer.json["epoch"])
        return answer

    def commit(self, **body):
        """It names its attempt only once the name has had several, which is when a trainer must."""
        if len(self._epochs) > 1:
            body = {"epoch": max(self._epochs)} | body
        return self.cluster.post(f"{self.path}/commit", **body)

    def abort(self, **body):
        return self.cluster.post(f"{self.path}/abort", **body)

    def restore(self, **body):
        return self.cluster.post(f"{self.path}/restore", **body)

    def show(self):
        return self.cluster.get(self.path).ok()

    def take(self):
        self.commit(epoch=self.prepare().ok()["epoch"]).ok()
        return self

    def hold(self, *agents, **body):
        """Prepares with one held call for each agent, and returns their exchanges."""
        exchanges = [agent.generating() for agent in agents]
        assert self.prepare(**body).ok()["state"] == "prepared"
        for agent in agents:
            agent.let_generate()
        self.cluster.wait_for_calls("held", len(agents))
        return exchanges

    def wait_until_refused(self):
        until(lambda: self.show()["state"] == "refused", lambda: f"a refusal: {self.show()}")
        return self.show()

    def kinds(self):
        """The kind of each of this test's calls in it."""
        rows = self.cluster.get(f"{self.path}/calls").rows()
        counts = self.show()["counts"]
        for kind in "delivered", "held":
            assert counts[kind] == sum(row["kind"] == kind for row in rows)
        assert len({row["id"] for row in rows}) == len(rows) == counts["delivered"] + counts["held"]
        return {row["id"]: row["kind"] for row in rows if row["rollout"] in self.scene.rollouts}

    def rollouts(self):
        rows = self.cluster.get(f"{self.path}/rollouts").rows()
        mine = (row for row in rows if row["rollout"] in self.scene.rollouts)
        return {row["rollout"]: (row["last_call"], row["held"]) for row in mine}


class Scene:
    def __init__(self, cluster, upstream):
        self.cluster, self.upstream = cluster, upstream
        self.rollouts = set()
        self.exchanges = []
        self.replies = set()

    def agent(self, **fields):
        rollout = f"task-{next(_serials)}"
        self.rollouts.add(rollout)
        return Agent(self, rollout, fields)

    def agents(self, count, **fields):
        return [self.agent(**fields) for _ in range(count)]

    def checkpoint(self):
        return Checkpoint(self, f"step-{next(_serials)}")

    def feed(self):
        """Every ending so far, and the cursor after them. Earlier tests' endings may fill several pages."""
        found, query = [], ""
        while True:
            answer = self.cluster.get(f"/v1/endings{query}")
            assert answer.status == 200, answer
            *page, end = map(json.loads, answer.body.splitlines())
            found, query = found + page, f"?cursor={end['cursor']}"
            if not end["more"]:
                return found, end["cursor"]

    def hang_up(self):
        for exchange in self.exchanges:
            exchange.close()
        self.upstream.stalled -= self.rollouts

    def leave_cluster_idle(self):
        """No pause, open call or doubt is left for the next test, even if this one failed."""
        status = self.cluster.status()
        if attempt := status["pause"] or status["roll"]:
            Checkpoint(self, attempt["name"]).abort()
        for rollout in self.rollouts:
            if self.cluster.post(f"/v1/rollouts/{rollout}/cancel").status == 410:
                life = self.cluster.get(f"/v1/rollouts/{rollout}/tree").json.get("life", 1)
                self.cluster.post(f"/v1/rollouts/{rollout}/cancel", life=life)
        for stage in "queued", "generating", "held", "sending":
            self.cluster.wait_for_calls(stage, 0)
        self.cluster.forget_faults()
        self.cluster.wait_until_healthy()
