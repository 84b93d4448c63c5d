import pytest

from tests.network.rig import why_not


@pytest.fixture(scope="session")
def namespaces():
    if reason := why_not():
        pytest.skip(reason)
