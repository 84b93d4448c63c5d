"""Rolls, adoption, receipts and the agents' HTTP client, at the edges that random play seldom meets."""

import time
from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGKILL, SIGSTOP

from tests.independent.cluster import send_signal, until
from tests.independent.probe import RETRY, probe
from tests.independent.wire import Exchange


class Roll:
    def __init__(self, b, name=None, **body):
        self.b, self.name = b, name or b.fresh()
        self.epoch = b.post(f"checkpoints/{self.name}/open", **body).json["epoch"]

    def ask(self, verb, **body):
        return self.b.post(f"checkpoints/{self.name}/{verb}", epoch=self.epoch, **body).json

    def hold(self, rollout):
        return self.ask("hold", rollouts=[rollout])["rollouts"][0]

    def release(self, held, ok=True):
        told = self.ask("release", rollouts=[{"rollout": held["rollout"], "token": held["token"], "ok": ok}])
        return told["rollouts"][0]["state"]

    def commit(self):
        """Without the rollouts of earlier probes."""
        uncut = self.b.rows(f"checkpoints/{self.name}/uncut?epoch={self.epoch}")
        told = self.ask("commit", without=[line["rollout"] for line in uncut])
        self.b.equal(told["state"], "committed", "the roll")
        return self.name


def trained(b, rollout):
    spans = (span for sample in b.rows(f"rollouts/{rollout}/samples") for span in sample["spans"])
    return {span["call"]: span["proof"] for span in spans if span["trained"]}


@probe("rolling: a dead trainer's hold lapses in time, its token cuts nothing, and the limit ends its roll")
def lapse(b):
    exchange = b.generating(rollout := b.fresh(), tag := b.fresh())
    b.say(idle := b.fresh(), [b.fresh()])
    roll = Roll(b, limit_s=40)
    held, quiet = roll.hold(rollout), roll.hold(idle)
    b.equal(b.step(b.fresh(), "prepare"), (409, "busy"), "a pause during a roll")
    ready = time.time()
    b.release(tag)
    b.equal(27 < exchange.done().stamp - ready <= 30, True, f"held for {exchange.stamp - ready:.2f} s")
    again = roll.hold(rollout)
    b.equal((again["state"], roll.release(held)), ("held", "lapsed"), "the old token, under a new hold")
    b.equal((roll.release(again), roll.release(again)), ("cut", "cut"), "the new token, twice")
    b.equal(roll.release(quiet), "cut", "a hold that kept no reply")
    until(lambda: b.get(f"checkpoints/{roll.name}").json["state"] != "rolling", "the roll's limit", 30)
    b.equal(b.get(f"checkpoints/{roll.name}").json["reason"], "roll_limit", "why")


@probe("rolling: a reply that a snapshot lacks is left out, though it was quoted before the release")
def quoted_in_the_hold(b):
    """The reply was unread in the agent's kernel. The manual's order is thaw, then release."""
    for kind in ("pause", "roll"):
        first, text = b.say(rollout := b.fresh(), turns := [b.fresh()])
        unread, lost = b.say(rollout, asked := [*turns, text, b.fresh()])
        if kind == "roll":
            held = (roll := Roll(b)).hold(rollout)
        else:
            b.step(name := b.fresh(), "prepare")
        going_on = b.send(rollout, [*asked, lost, b.fresh()])
        until(lambda r=rollout: "open" in b.fates(r), "the call of the thawed agent")
        if kind == "roll":
            b.equal(roll.release(held), "cut", "the release")
            name = roll.commit()
        else:
            b.step(name, "commit")
        going_on.done()
        b.post(f"checkpoints/{name}/restore")
        last, _ = b.say(rollout, [*turns, text, b.fresh()])  # Its tool ran again, and printed something else.
        b.post(f"rollouts/{rollout}/finish", last_call=last)
        b.equal(set(trained(b, rollout)), {first, last}, f"trained after a {kind}, where it lacks {unread}")


@probe("adoption: one of several equal requests gets the tokens, and none after 10 s or the trainer's word")
def adoption(b):
    cases = {name: (b.fresh(), b.fresh()) for name in ("crowd", "late", "abandon", "other rollout")}
    exchanges = [b.generating(rollout, tag) for rollout, tag in cases.values()]
    roll = Roll(b)
    holds = [roll.hold(rollout) for rollout, _ in cases.values()]
    for exchange, (rollout, tag) in zip(exchanges, cases.values(), strict=True):
        exchange.close(reset=True)
        b.await_fates(rollout, "abandoned")
        b.release(tag)
    b.post(f"rollouts/{cases['abandon'][0]}/abandon")
    b.equal({roll.release(held) for held in holds}, {"cut"}, "the releases")
    released, name = time.time(), roll.commit()
    rollouts = {rollout for rollout, _ in cases.values()}
    b.equal([r for r in b.rows(f"checkpoints/{name}/calls") if r["rollout"] in rollouts], [], "dropped calls")

    def adopters(case, urls, rollout=None):
        own, tag = cases[case]
        sent = [b.send(rollout or own, [f"{tag} hold "], url=url) for url in urls]
        return [exchange.done().reply[1] for exchange in sent].count(b.model.seen(tag)[0]["text"])

    b.equal(adopters("crowd", b.cluster.urls * 2), 1, "adopters among equal requests")
    b.equal(adopters("abandon", b.cluster.urls), 0, "adopters after `abandon`")
    b.equal(adopters("other rollout", b.cluster.urls, b.fresh()), 0, "adopters in another rollout")
    time.sleep(max(0, released + 13 - time.time()))
    b.equal(adopters("late", b.cluster.urls), 0, "adopters after 13 s")


def receipted(b, rollout, turns, headers=None):
    answer = b.send(rollout, turns, {"Rollbook-Receipts": "none"} | (headers or {})).done()
    b.settled(rollout, answer.reply[0])
    return answer.reply[0], answer.headers["rollbook-receipt"]


def send_receipt(b, rollout, receipt):
    path, headers = f"/r/{rollout}/v1/receipts", {"Rollbook-Receipts": receipt}
    answer = Exchange(b.cluster.urls[0], "POST", path, b.cluster.key(rollout), None, headers).done()
    b.equal(answer.status, 204, "a receipt")


@probe("receipts: end a reply's replays only in their own rollout and timeline, and prove nothing")
def receipts(b):
    def replayed(count):
        return receipted(b, rollout, turns, {"x-stainless-retry-count": count})[0] == call

    (call, receipt), other = receipted(b, rollout := b.fresh(), turns := [b.fresh()]), b.fresh()
    receipted(b, other, [b.fresh()])
    send_receipt(b, other, receipt)
    b.equal(replayed(1), True, "after another rollout has sent its receipt")
    send_receipt(b, rollout, receipt)
    b.equal(trained(b, rollout), {}, "the samples after its own")

    exchange = b.generating(owing := b.fresh(), tag := b.fresh(), headers={"Rollbook-Receipts": "none"})
    roll = Roll(b)
    holds = [roll.hold(rollout), roll.hold(owing)]
    b.release(tag)
    until(lambda: b.rows(f"rollouts/{owing}/calls?include=reply")[0]["reply"], "a held reply")
    b.equal({roll.release(held) for held in holds}, {"cut"}, "the releases")
    stale = exchange.done().headers["rollbook-receipt"]
    send_receipt(b, owing, stale)
    name = roll.commit()
    b.equal(replayed(2), False, "after its own receipt")
    b.post(f"checkpoints/{name}/restore")
    send_receipt(b, rollout, receipt)
    send_receipt(b, owing, stale)
    b.equal(replayed(1), True, "a receipt from before the restore")
    b.equal(b.fates(owing), ["owed"], "an owed reply, after the old agent's receipt")
    b.equal(receipted(b, owing, [f"{tag} hold "], RETRY)[0], exchange.reply[0], "its replay")


def converse(b, rollout, url, until_time):
    """(the replies that the SDK gave, the longest that one took)"""
    from openai import OpenAI

    from rollbook.agent import HttpClient

    messages, calls, longest = [], [], 0
    with OpenAI(
        base_url=f"{url}/r/{rollout}/v1", api_key=b.cluster.key(rollout), http_client=HttpClient()
    ) as sdk:
        while time.time() < until_time:
            began = time.time()
            messages.append({"role": "user", "content": f"{b.fresh()} wait=0.4"})
            reply = sdk.chat.completions.create(model="m", messages=messages)
            messages.append({"role": "assistant", "content": reply.choices[0].message.content})
            calls, longest = [*calls, reply.id], max(longest, time.time() - began)
    return calls, longest


@probe("failover: with the HTTP client no agent dies with its host, and samples are what each one read")
def failover(b):
    for number, host in zip((SIGKILL, SIGSTOP), b.cluster.hosts, strict=False):
        b.cluster.await_health()
        rollouts, end = {b.fresh(): url for url in b.cluster.urls * 4}, time.time() + 25
        with ThreadPoolExecutor(len(rollouts)) as pool:
            agents = {
                rollout: pool.submit(converse, b, rollout, url, end) for rollout, url in rollouts.items()
            }
            until(lambda own=rollouts: all("delivered" in b.fates(r) for r in own), "every agent under way")
            send_signal(-host["pid"], number)
            time.sleep(15)
            b.checkpoint()
        send_signal(-host["pid"], SIGCONT)
        b.tidy()
        for rollout, agent in agents.items():
            calls, longest = agent.result()
            b.equal(longest <= 15.4, True, f"a call of {longest:.1f} s after {number.name}")
            b.post(f"rollouts/{rollout}/cancel", last_call=calls[-1])
            proofs = dict.fromkeys(calls, "quoted") | {calls[-1]: "acked"}
            b.equal(trained(b, rollout), proofs, f"samples after {number.name}")
