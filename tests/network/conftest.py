import pytest

from tests.network.rig import why_not
from tests.support.tools import missing


@pytest.fixture(scope="session")
def namespaces():
    if reason := why_not():
        missing(reason)
