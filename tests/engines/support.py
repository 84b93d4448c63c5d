"""A cluster in front of a stub that imitates one of the engines."""

import asyncio
import base64
import json
from collections import Counter, defaultdict
from contextlib import asynccontextmanager, contextmanager
from itertools import pairwise
from types import SimpleNamespace

import numpy
from aiohttp import web

from rollbook import config
from rollbook.engines.upstream import Upstreams
from rollbook.stub import LogNormal, Model
from rollbook.stub.answers import Engine
from rollbook.stub.server import make_app
from rollbook.stub.updates import Updates
from rollbook.wire.engine_answer import ASK_FOR, read_generation
from tests.support.cluster import running_cluster
from tests.support.http import fetch
from tests.support.scene import Scene
from tests.support.threaded import serving
from tests.support.waiting import until

SMOL = "HuggingFaceTB/SmolLM2-135M-Instruct"
ENGINES = ["vllm", "sglang"]


class Gpu(Updates):
    """Generations that end when a test says so."""

    endless = busy = False
    started = 0

    async def generate(self, seconds, name=None):
        self.started += 1
        while self.busy:
            await asyncio.sleep(0.01)
        return await super().generate(86_400 if self.endless else seconds, name)


class Served:
    """Keeps each request, by its `user`. It can hold answers back."""

    admin = None
    """The headers for pausing SGLang."""

    def __init__(self, name):
        self.name, self.root, self.gpu = name, None, Gpu()
        self.requests = defaultdict(list)
        self.stalled = set()
        self.asked_if_paused = 0

    @web.middleware
    async def watch(self, request, handler):
        self.asked_if_paused += request.path in ("/is_paused", "/ready")
        if not request.path.endswith("completions"):
            return await handler(request)
        body = await request.json()
        rollout = body.get("user")
        self.requests[rollout].append(body)
        response = await handler(request)
        while rollout in self.stalled:
            await asyncio.sleep(0.01)
        return response

    def pause(self, *, keep=False):
        if self.name == "vllm":
            fetch("POST", f"{self.root}/pause?mode={'keep' if keep else 'abort'}").ok()
        else:
            fetch(
                "POST", f"{self.root}/pause_generation", {"mode": "in_place" if keep else "abort"}, self.admin
            ).ok()

    def resume(self):
        fetch(
            "POST", self.root + ("/resume" if self.name == "vllm" else "/continue_generation"), {}, self.admin
        ).ok()

    def label(self, version):
        fetch("POST", f"{self.root}/update_weight_version", {"new_version": version}).ok()


@contextmanager
def running_engine(name, **settings):
    served = Served(name)
    app = make_app(
        Model(latency_s=LogNormal(0, 0)), engine=Engine(name == "sglang", **settings), updates=served.gpu
    )
    app.middlewares.append(served.watch)
    with serving(app) as served.root:
        served.url = f"{served.root}/v1"
        yield served


@contextmanager
def running_scene(directory, name, *options, **settings):
    """Two workers, so that `Agent` puts each call on another one than its parent's."""
    with (
        running_engine(name, **settings) as engine,
        running_cluster(directory / "run", hosts=1, upstreams=[engine.url], options=options) as cluster,
    ):
        scene = Scene(cluster, engine)
        yield scene
        scene.hang_up()


def start_generating(agent):
    before, exchange = agent.upstream.gpu.started, agent.send()
    until(lambda: agent.upstream.gpu.started > before, "the generation to start")
    return exchange


def send_and_abort(agent, engine):
    """The engine is left paused."""
    engine.gpu.endless = True
    exchange = start_generating(agent)
    engine.pause()
    engine.gpu.endless = False
    return exchange


def samples(agent):
    """With the replies that nothing has proven yet, since these tests are about their tokens."""
    lines = agent.cluster.get(f"/v1/rollouts/{agent.rollout}/samples?unproven=train").body.splitlines()
    return [SimpleNamespace(**json.loads(line)) for line in lines[:-1]]


def experts(shown):
    """A listed `routed_experts`, with the layers of each token in one list."""
    array = numpy.frombuffer(base64.b64decode(shown["data"]), shown["dtype"]).reshape(shown["shape"])
    return array.reshape(len(array), -1).tolist()


HELLO = {"messages": [{"role": "user", "content": "Hello"}]}
BODY = json.dumps(HELLO | ASK_FOR).encode()


def read(completion, **options):
    return read_generation(json.dumps(completion).encode(), **options)


def scripted(*script):
    """Its last step repeats."""
    app, seen = web.Application(), []

    async def complete(request):
        seen.append(request.headers)
        step = script[min(len(seen), len(script)) - 1]
        return step() if callable(step) else web.json_response(step)

    app.router.add_post("/v1/chat/completions", complete)
    return serving(app), seen


def labels(lines):
    return [(each["version"], each.get("since")) for line in lines for each in line["weight_versions"]]


def cut(roll, agent):
    roll.hold(agent)
    roll.release(agent)
    roll.commit().ok()


def error(status, message, kind="InternalServerError", *, nested=True):
    said = {"message": message, "type": kind}
    return lambda: web.json_response({"error": said} if nested else said, status=status)


@asynccontextmanager
async def asking(server, **settings):
    with server as url:
        async with Upstreams([f"{url}/v1"], config.Engine(**settings)) as upstreams:
            upstreams.outcomes = Counter()
            upstreams.tally.count = lambda outcome: upstreams.outcomes.update([outcome])
            yield upstreams


def publish(scene, version, **body):
    return scene.cluster.post("/v1/weights", version=version, **body).ok()["version"]


def lists_of(candidates):
    """For each token, its candidates' logprobs by their ids."""
    ids = numpy.frombuffer(candidates.ids, "<u4").tolist()
    values = numpy.frombuffer(candidates.logprobs, "<f4").tolist() or [None] * len(ids)
    ends = [0, *numpy.frombuffer(candidates.counts, "<u4").cumsum().tolist()]
    return [dict(zip(ids[a:b], values[a:b], strict=True)) for a, b in pairwise(ends)]
