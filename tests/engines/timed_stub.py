"""The stub as either engine, and a reply of it that takes a given time."""

from aiohttp import web

from rollbook.stub import LogNormal, Model
from rollbook.stub.answers import Engine as Stub
from rollbook.stub.server import make_app
from rollbook.wire.engine_answer import ASK_FOR
from rollbook.wire.parsing.jsontext import dumps
from tests.support.threaded import serving

HELLO = {"model": "stub", "messages": [{"role": "user", "content": "Hello"}]}


def stub(name, hindrance=None, ranks=None):
    app = make_app(Model(latency_s=LogNormal(0, 0)), engine=Stub(name == "sglang"), ranks=ranks)
    app.middlewares.extend([web.middleware(hindrance)] if hindrance else [])
    return serving(app)


def hello(upstreams, seconds, **fields):
    steering = {"stub": {"latency_s": seconds, "tokens": 100}}
    return upstreams.generate("r", dumps(HELLO | ASK_FOR | steering | fields))
