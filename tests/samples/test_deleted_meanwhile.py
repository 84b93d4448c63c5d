"""A listing of the run's samples passes over a rollout that is deleted as it is read."""

import pytest

from rollbook.core.commands import DELETED
from rollbook.core.errors import ApiError
from rollbook.server.control_api.sample_forms import SamplesQuery, sample_lines
from tests.samples.sources import SOUND, Source, listed


class Deleting(Source):
    def __init__(self, gone, page):
        super().__init__(SOUND)
        self.gone, self.page = gone, page

    async def rows(self, scope, wanted):
        for at in range(0, len(wanted), self.page):
            page = wanted[at : at + self.page]
            if any(rollout in self.gone for rollout, _ in page):
                raise ApiError(DELETED.status, DELETED.code, DELETED.message)
            for _, step in page:
                yield self.data[step.id]


@pytest.mark.parametrize("page", [1, 2, 9])
@pytest.mark.parametrize("gone", ["a", "b", "ac", "abc"])
async def test_the_other_rollouts_are_listed_whole(gone, page):
    source, end = Deleting(gone, page), {}
    lines = await listed(sample_lines(source, source.outlines(), None, SamplesQuery(), end))
    assert [line["rollout"] for line in lines] == [name for name in "aaabbbccc" if name not in gone]
    assert not end["left_out_counts"] and "unreadable" not in end


async def test_a_rollout_that_was_asked_for_by_name_is_still_refused():
    source = Deleting("a", 9)
    with pytest.raises(ApiError, match="was deleted"):
        await listed(sample_lines(source, source.outlines(), None, SamplesQuery(), {"rollouts": []}))
