"""A call that waits at the gate gets its request ready, and no server hears of it."""

import asyncio

import pytest

from rollbook.config import Engine
from rollbook.core.worker.drawing import Drawing
from rollbook.engines.drawing import drawing_for
from rollbook.engines.servers.engine_http import Server
from rollbook.engines.token_in import TokenIn
from rollbook.engines.upstream import Upstreams
from rollbook.stub.vocabulary import Real
from rollbook.wire.engine_answer import ASK_FOR
from rollbook.wire.parsing.jsontext import dumps
from tests.engines.support import SMOL, running_engine


@pytest.mark.parametrize("text", ["Hello.", 'EOS = "<|im_end|>"'])
@pytest.mark.parametrize("token_in", [False, True])
async def test_a_queued_call_asks_nothing_and_has_the_weights_of_its_admission(monkeypatch, token_in, text):
    exchange, paths, versions = Server.exchange, [], ["first"]

    def noting(server, path, *rest, **options):
        paths.append(path)
        return exchange(server, path, *rest, **options)

    async def admission():
        await asyncio.sleep(0.05)
        assert not paths
        versions.append(f"set in pause {len(versions)}")
        drawing.admission = None

    monkeypatch.setattr(Server, "exchange", noting)
    body = dumps({"model": "stub", "messages": [{"role": "user", "content": text}]} | ASK_FOR)
    with running_engine("vllm", vocabulary=Real(SMOL)) as engine:
        given = [engine.url], Engine(tokenizer=SMOL if token_in else None), lambda: versions[-1]
        async with TokenIn(*given, None) if token_in else Upstreams(*given) as upstreams:
            for pause in 1, 2:  # In the first, the worker has yet to ask the server about itself.
                paths.clear()
                with drawing_for(drawing := Drawing(admission=admission)):
                    made = await upstreams.generate("r", body, "call")
                assert paths and made.weight_version == f"set in pause {pause}"
