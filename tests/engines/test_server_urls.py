"""A model server's URL may hold a secret."""

import pytest

from rollbook.config import Model


@pytest.mark.parametrize("url", ["http://gpu/v1?key=SECRET", "http://gpu/v1#a@SECRET", "gpu/v1?key=SECRET"])
def test_one_with_a_query_is_refused_and_that_is_not_shown(url):
    with pytest.raises(ValueError, match="URL") as caught:
        Model(upstreams=[url])
    assert "SECRET" not in str(caught.value)
