"""Writes `before_proofs.tar.xz`: a host's directory, an archive, and the samples that they gave.

Run it from the repository's root as a module, with the Python of a release that writes frame format 5.
"""

import json
import random
import tarfile
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from hashlib import sha256
from pathlib import Path

from rollbook import Rollbook
from tests.support.cluster import running_cluster
from tests.support.http import bearer, fetch

STORED = Path(__file__).with_suffix(".tar.xz")
CHECKPOINTS = "one", "two", "three", "four"


@contextmanager
def up(directory):
    options = "--stub-args", "--vary --tokens 8 --latency 0.005 --latency-p99 0.005"
    with running_cluster(directory, hosts=1, workers=1, options=options):
        yield Rollbook.from_dir(directory)


def view(book, **which):
    found = {}
    for each in book.all_samples(**which):
        tokens = sha256(each.token_ids.tobytes() + each.loss_mask.tobytes() + each.logprobs.tobytes())
        spans = [[span.call, span.trained, span.proof] for span in each.spans]
        left_out = [[out.call, out.reason, out.detail] for out in each.left_out]
        sample = [tokens.hexdigest()[:8], spans, left_out, each.split.reason, each.state, each.metadata]
        found.setdefault(each.rollout, []).append(sample)
    return found


def views(root):
    """The samples by every way to them. This changes the directory."""

    def ended():
        return view(book, state="finished") | view(book, state="cancelled")

    with up(root / "run") as book:
        found = {name: view(book, checkpoint=name) for name in CHECKPOINTS} | {"ended": ended()}
        book.save("four", str(root / "again"))
        book.restore("three")
        found["ended, after a restore"] = ended()
        with book.checkpoint("five"):
            pass
        found["a new checkpoint of the same calls"] = view(book, checkpoint="five")
    with up(root / "other") as book:
        for name, archive in ("three", "archive"), ("four", "again"):
            book.load(name, str(root / archive), whole=True)
            found[archive] = view(book, checkpoint=name)
    return found


class Agent:
    def __init__(self, book, rollout):
        self.book, self.rollout, self.rng = book, rollout, random.Random(rollout)
        self.turns, self.last, self.window = [], None, self.rng.choice([99, 99, 2])

    def ask(self, words, receipts="none", **more):
        messages = [message for turn in self.turns[-self.window :] for message in turn]
        body = {"model": "stub", "messages": [*messages, {"role": "user", "content": words}]} | more
        url = f"{self.book.base_url(self.rollout)}/chat/completions"
        return fetch("POST", url, body, bearer(self.book.key(self.rollout)) | {"Rollbook-Receipts": receipts})

    def wander(self):
        """It draws twice, drops replies, sends receipts, has replies acked and begins new threads."""
        for _ in range(self.rng.randint(1, 3)):
            words, does = str(self.rng.random()), self.rng.choice("uuuudrat")
            answer = self.rng.choice([self.ask(words) for _ in range(self.rng.choice([1, 1, 2]))])
            if answer.status != 200 or does == "d":
                continue
            if does == "r":
                self.ask(f"aside {words}", answer.headers["Rollbook-Receipt"])
                continue
            self.last = answer.json["id"]
            if does == "a":
                self.book.ack(self.rollout, self.last)
            turn = {"role": "user", "content": words}, answer.json["choices"][0]["message"]
            self.turns = [] if does == "t" else [*self.turns, turn]

    def end(self):
        self.wander()
        end = self.rng.choice([self.book.finish, self.book.cancel])
        end(self.rollout, last_call=self.rng.choice([self.last, None]))


def play(book, count):
    agents = [Agent(book, f"r{n}") for n in range(count)]
    for name in CHECKPOINTS:
        for agent in agents:
            agent.wander()
        with ThreadPoolExecutor() as pool:
            for agent in agents[::6]:  # The second draw is held.
                agent.ask(name, stub={"latency_s": 0.5})
            for agent in agents[::6]:
                pool.submit(agent.ask, name, stub={"latency_s": 0.5})
            time.sleep(0.2)
            with book.checkpoint(name, drain_s=2):
                saved = [(agent.turns, agent.last) for agent in agents]
        for agent in agents[::2]:
            agent.wander()
        book.restore(name)
        for agent, state in zip(agents, saved, strict=True):
            if agent.rng.random() < 0.3:  # An old agent.
                agent.turns = state[0]
                agent.wander()
            agent.turns, agent.last = state
        for _ in range(count // 6):
            agents.pop().end()
    time.sleep(5)  # The ended rollouts become records.


def write(stored, agents):
    with tempfile.TemporaryDirectory() as folder, tarfile.open(stored, "w:xz") as tar:
        root = Path(folder)
        with up(root / "run") as book:
            play(book, agents)
            book.save("three", str(root / "archive"))
        (root / "settings").write_text((root / "run/rollbook.toml").read_text().replace(folder, "$folder"))
        for pattern in "settings", "run/control.db", "run/h0/ledger/*.log", "archive":
            for path in root.glob(pattern):
                tar.add(path, path.relative_to(root))
        (root / "samples.json").write_text(json.dumps(views(root)))
        tar.add(root / "samples.json", "samples.json")


def unpack(stored, root):
    with tarfile.open(stored) as tar:
        tar.extractall(root, filter="data")
    (root / "run/rollbook.toml").write_text((root / "settings").read_text().replace("$folder", str(root)))
    return root


if __name__ == "__main__":
    write(STORED, agents=24)
