"""The agents of benchmarks/rig, with the ways of real clients. They time calls, and check no promise.

    sdk      One URL for a rollout, chosen as `book.base_url` does. It follows a 307 and heeds Retry-After.
    client   As rollbook's own: it also leaves a worker that is behind, or gives a 503 of its own.

Both leave a worker that has failed two probes, unless they are `patient`, as a stock SDK is. Neither ever
gives up, but a call that fails a third time, where that SDK would, is noted as `out of retries`.
"""

import json
import pickle
import random
import re
import socket
from zlib import crc32

from rig import agents
from rig.events import LENGTH, Events, Link
from rollbook.core.cluster.placement import shard_of
from rollbook.relay.retrying import MOVED_S, another_may_serve

WELL, BEHIND, UNWELL, SILENT = range(4)
_RETRY_AFTER = re.compile(rb"(?i)retry-after: (\d+)")
_LOCATION = re.compile(rb"(?i)location: http://([\d.]+):(\d+)")


class Crowd(agents.Crowd):
    astray, per_home, waits_for_ever = 0, None, False

    def __init__(self, events, traffic, slots, token, workers, health, homes, style, shards):
        agents._Agent = Agent
        self.workers, self.health, self.homes, self.style, self.shards = workers, health, homes, style, shards
        self.listed = len({worker for home in homes for worker in home})
        super().__init__(events, traffic, slots, None, token, workers)

    def choose(self, name, but=None):
        at_home = self.homes and crc32(name.encode() + b"?") % 1000 >= 1000 * self.astray
        choices = self.homes[shard_of(name, self.shards)][: self.per_home] if at_home else range(self.listed)
        preferred = choices[crc32(name.encode()) % len(choices)]
        if self.health[preferred] == WELL and preferred != but:
            return preferred
        others = random.Random(name).sample(range(self.listed), self.listed)
        return min(
            (preferred, *others),
            key=lambda each: (self.health[each] > BEHIND, each == but, self.health[each]),
        )

    def look(self):
        self.events.at(self.events.now() + 0.5, self.look)
        if self.waits_for_ever:
            return
        if silent := {at for at in range(self.listed) if self.health[at] == SILENT}:
            for agent in self.agents:
                if agent.link and agent.link.to in silent:
                    agent.link.broke()

    def patient(self):
        self.waits_for_ever = True

    def scatter(self, share, per_home):
        """This share of the rollouts goes to any worker, and the rest to the first few at home."""
        self.astray, self.per_home = share, per_home
        for agent in self.agents:
            agent.own = None


class Agent(agents._Agent):
    first = moved_until = 0
    once = None

    def begin(self, turn=None):
        super().begin(turn)
        self.own = self.to = None

    def stop(self):
        super().stop()
        self.first = 0

    def _ask(self):
        crowd, now = self.crowd, self.crowd.events.now()
        self.first = self.first or now
        leaves = not crowd.waits_for_ever
        if self.own is None or (leaves and crowd.health[self.own] == SILENT):
            self.own = self.to = crowd.choose(self.name)
        if now > self.moved_until or (leaves and crowd.health[self.to] == SILENT):
            self.to = self.own
        to, self.once = self.to if self.once is None else self.once, None
        if self.link and (self.link.to != to or self.rng.random() < crowd.traffic.reconnect):
            self.link = self.link.close()
        self.link, self.sent = self.link or Connection(self, to), now
        streamed = (self.slot * 7 + self.turn) * 0.618034 % 1 < crowd.traffic.streamed
        parts = [*self.history, b'"}]%b}' % (b',"stream":true' * streamed)]
        head = (
            f"POST /r/{self.name}/v1/chat/completions HTTP/1.1\r\nHost: %s:%d\r\n"
            % crowd.workers[to]
            + f"Authorization: Bearer {crowd.token}\r\nContent-Type: application/json\r\n"
            "X-Stainless-Lang: python\r\n"
            f"X-Stainless-Retry-Count: {self._retries}\r\nX-Stainless-Read-Timeout: 600\r\n"
            f"Content-Length: {sum(map(len, parts))}\r\n\r\n"
        )
        self.link.send([head.encode(), *parts])

    def _note(self, to, asked, made, error):
        crowd = self.crowd
        shard = shard_of(self.name, crowd.shards)
        crowd.calls.append(
            (self.slot, self.first, self.sent, asked, made, crowd.events.now(), error, to, shard)
        )

    def _move(self, to):
        self.to, self.moved_until = self.crowd.choose(self.name, but=to), self.crowd.events.now() + MOVED_S

    def heard(self, to, head, body):
        crowd, status, behind = self.crowd, head[9:12], b"Rollbook-Behind" in head
        if stamp := agents._STAMP.search(body):
            self._note(to, float(stamp[1]), float(stamp[2]), "")
            self.sent = self._retries = self.first = 0
            if behind and crowd.style == "client":
                self._move(to)
            self._advance(stamp[0], None) if self.turn < crowd.traffic.turns else self.begin(0)
            return self.think()
        why = b" ".join([status, *agents._CODE.findall(body)[:1]]).decode()
        if crowd.style == "client" and another_may_serve(int(status), body, behind=behind):
            self._move(to)
            return self.failed(to, why, 0.05 * 2 ** min(self._retries, 5))
        if status == b"307":
            address, port = _LOCATION.search(head).groups()
            self._note(to, 0, 0, why)
            self.once = crowd.workers.index((address.decode(), int(port)))
            return self._ask()
        return self.failed(to, why, (after := _RETRY_AFTER.search(head)) and int(after[1]))

    def failed(self, to, why, wait_s=None):
        self._note(to, 0, 0, why)
        first, retries = self.first, self._retries
        if retries == 2:
            self._note(to, 0, 0, "out of retries")
        self.stop()
        self.first, self._retries = first, retries + 1
        if why == "connection" and self.crowd.health[to] == SILENT:
            self.first = 0  # Its wait for a lost host is the client's.
        if why == "connection" and self.crowd.health[to] >= UNWELL and not self.crowd.waits_for_ever:
            self._move(to)
        wait_s = wait_s or min(0.5 * 2**retries, 8) * (1 - self.rng.random() / 4)
        self.ask_at(self.crowd.events.now() + wait_s)


class Connection(Link):
    def __init__(self, agent, to):
        super().__init__(agent.crowd.events, socket.socket())
        self._agent, self._got, self.to = agent, b"", to
        self.sock.connect_ex(agent.crowd.workers[to])

    def read(self):
        self._got += self.receive(16384)
        head, whole, body = self._got.partition(b"\r\n\r\n")
        while whole and head[9:10] == b"1":
            head, whole, body = body.partition(b"\r\n\r\n")
        length = LENGTH.search(head)
        if whole and (len(body) >= int(length[1]) if length else body.endswith(b"\r\n0\r\n\r\n")):
            self._got = b""
            self._agent.heard(self.to, head, body)

    def broke(self):
        if self._agent.link is self:
            self._agent.link = self.close()
            if self._agent.sent:
                self._agent.failed(self.to, "connection")


def play(orders, out, traffic, slots, *more):
    """`orders` is a socket that brings the names of the crowd's methods. Calls go to the file `out`."""
    crowd = Crowd(events := Events(), traffic, slots, *more)

    def obey():
        method, *arguments = json.loads(orders.recv(9999))
        getattr(crowd, method)(*arguments)

    def write():
        events.at(events.now() + 0.5, write)
        waiting = [agent.first for agent in crowd.agents if agent.first]
        with open(out, "ab") as file:
            pickle.dump((crowd.calls, min(waiting, default=0)), file)
        crowd.calls = []

    events.watch(orders, obey)
    crowd.look(), write()
    events.run(float("inf"))
