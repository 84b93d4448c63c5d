"""What a call's `Drawing` gives its engine, and learns from it."""

import pytest

from rollbook.core.errors import ApiError
from rollbook.core.worker.drawing import Drawing
from rollbook.engines.drawing import drawing_for
from tests.engines.support import BODY, ENGINES, asking, error, running_scene, scripted, send_and_abort


@pytest.mark.parametrize(
    ("statuses", "begun"), [([429], 0), ([500, 429], 1), ([500, 504], 2), ([500] * 4, 4)]
)
async def test_a_call_that_fails_adds_the_generations_that_it_began(statuses, begun):
    server, _ = scripted(*(error(status, "No") for status in statuses))
    async with asking(server) as upstreams:
        with drawing_for(drawing := Drawing(draws=10)), pytest.raises(ApiError):
            await upstreams.generate("r", BODY)
    assert drawing.draws == 10 + begun


@pytest.mark.parametrize("name", ENGINES)
def test_a_reply_that_goes_on_after_an_abort_keeps_its_salt(tmp_path, name):
    with running_scene(tmp_path, name) as scene:
        exchange = send_and_abort(agent := scene.agent(), scene.upstream)
        scene.cluster.post("/v1/weights", version="new").ok()
        scene.upstream.resume()
        exchange.answer().ok()
        first, *later = (each["cache_salt"] for each in scene.upstream.requests[agent.rollout])
    assert set(later) == {first}
