"""A row that cannot be read is named, and costs the other rollouts nothing."""

import json
from functools import partial

import pytest
from aiohttp import web

from rollbook import Rollbook
from rollbook.core.worker.samples import LeftOut
from rollbook.server.control_api.forms import rows_json
from rollbook.server.control_api.sample_forms import SamplesQuery, sample_lines
from tests.samples.sources import SOUND, Source, listed
from tests.support.threaded import serving


async def test_the_samples_of_other_rollouts_are_listed():
    source, end = Source(SOUND[:20]), {"rollouts": []}
    lines = await listed(sample_lines(source, source.outlines(), None, SamplesQuery(), end))
    assert [line["calls"] for line in lines] == [[call] for call in source.data if call not in ("b1", "b2")]
    lacking = [LeftOut("b1", "unreadable"), LeftOut("b2", "unreadable")]
    assert [each["left_out"] for each in end["rollouts"]] == [[], lacking, []]
    assert (end["unreadable"], end["left_out_counts"]) == (["b"], {"unreadable": 2})


async def test_the_other_calls_are_listed_with_their_tokens():
    source, end = Source(SOUND[:20]), {}
    lines = await listed(
        rows_json(source.calls(), partial(source.rows, None), {"reply", "tokens"}, (), end, with_kind=False)
    )
    assert {line["id"]: line["token_ids"] for line in lines} == {c: [4, 5] for c in source.data} | {"b1": []}
    assert end == {"unreadable": ["b"]}


async def test_a_row_of_a_later_release_is_not_taken_for_damage():
    source = Source(b"\x7f" + SOUND[1:])
    with pytest.raises(ValueError, match="newer rollbook"):
        await listed(sample_lines(source, source.outlines(), None, SamplesQuery(), {}))


def test_the_client_says_which_rollouts_a_listing_lacks(caplog):
    async def samples(_):
        return web.Response(text=json.dumps({"end": True, "count": 0, "unreadable": ["task-7"]}))

    app = web.Application()
    app.router.add_get("/v1/samples", samples)
    with serving(app) as url:
        assert list(Rollbook(url, "token").all_samples()) == []
    assert "cannot be read, of: task-7" in caplog.text
