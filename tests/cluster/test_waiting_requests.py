"""A request that waits in a worker through a rewind or a restore is no call of the life that follows."""

import os
import signal
from contextlib import contextmanager
from pathlib import Path

import pytest

from rollbook import Rollbook
from tests.support.http import bearer, fetch
from tests.support.scene import RETRY
from tests.support.waiting import until

pytestmark = pytest.mark.parametrize("how", ["old_keys", "token", "restore"])


def status(pid):
    """The process's state, its parent and so on."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def children(pid):
    return set(map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()))


class Story:
    """A sandbox has gone on since its snapshot, and is taken back while one more of its requests waits."""

    def __init__(self, scene, how):
        self.cluster, self.how, self.dead = scene.cluster, how, scene.agent()
        self.worker, self.other = (host.workers[0] for host in self.cluster.hosts[:2])
        self.book = Rollbook([self.other], self.cluster.token)
        self.key = bearer(self.cluster.token if how == "token" else self.book.key(self.dead.rollout))
        self.first, self.checkpoint = self.dead.turn(headers=self.key), scene.checkpoint().take()
        self.image = self.dead.snapshot()
        self.dead.messages[-1] = {"role": "user", "content": "Only the dead sandbox saw this."}
        self.pid = fetch("GET", f"{self.worker}/healthz").ok()["pid"]

    def send(self, headers=None, **options):
        return self.dead.send(self.key | (headers or {}), at=self.worker, **options)

    @contextmanager
    def frozen(self):
        os.kill(self.pid, signal.SIGSTOP)
        try:
            until(lambda: status(self.pid)[0] == "T", "the worker to stop")
            yield
        finally:
            os.kill(self.pid, signal.SIGCONT)

    def go_back(self):
        if self.how == "restore":
            self.book.restore(self.checkpoint.name)
        else:
            old_keys = "refuse" if self.how == "token" else "serve"
            (answer,) = self.book.rewind({self.dead.rollout: 1}, to=self.checkpoint.name, old_keys=old_keys)
            assert answer.state == "rewound"

    def check_that_only_the_image_is_served(self):
        def served():
            answer = self.image.ask(self.key, at=self.other)
            return answer.status != 503 and answer.id

        self.image.wait_for_fate(call := until(served, "the image's reply"), "delivered")
        assert self.image.fates() == {self.first: "delivered", call: "delivered"}
        assert self.image.generated == 2


def test_one_in_a_frozen_worker(own_scene, how):
    story = Story(own_scene, how)
    with story.frozen():
        stays = story.send()
        story.send(seed=1).close()
        story.go_back()
    assert stays.answer().status == 503
    story.check_that_only_the_image_is_served()


def test_one_in_the_port_of_a_worker_that_has_yet_to_start(own_scene, how):
    story = Story(own_scene, how)
    node = int(status(story.pid)[1])
    others = children(node)
    os.kill(story.pid, signal.SIGKILL)
    (story.pid,) = until(lambda: children(node) - others, "the next worker's process")
    with story.frozen():
        stays = story.send()
        story.go_back()
    assert stays.answer().status == 503
    story.check_that_only_the_image_is_served()


def test_one_whose_body_is_still_arriving(scene, how):
    story = Story(scene, how)
    slow = story.send({"Expect": "100-continue"}, slow=True)
    assert until(slow.has_bytes, "the worker to read its head")
    story.go_back()
    assert slow.finish().answer().error == (503, "timeline_ended" if how == "restore" else "life_ended")
    story.check_that_only_the_image_is_served()


def test_one_that_a_quarantined_worker_passes_on(own_scene, how):
    story, sdk = Story(own_scene, how), {"x-stainless-lang": "python"}
    story.book.quarantine_host(story.cluster.hosts[0].name)
    until(lambda: "quarantined" in fetch("GET", f"{story.worker}/healthz").body.decode(), "word of it")
    assert story.send(sdk | {"x-stainless-retry-count": "0"}).answer().status == 307
    with story.frozen():
        stays = story.send(sdk | RETRY)
        story.go_back()
    assert stays.answer().status == 503
    story.check_that_only_the_image_is_served()


def test_the_first_request_after_the_answer_is_served_at_any_worker(scene, how):
    story = Story(scene, how)
    story.go_back()
    sent = [story.image.send(story.key, at=at, seed=seed) for seed, at in enumerate(scene.cluster.workers)]
    assert {each.answer().status for each in sent} == {200}
