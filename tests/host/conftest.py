from contextlib import closing

import pytest

from tests.host.support import Groups
from tests.support.ports import port_block


@pytest.fixture
def port():
    with port_block() as first:
        yield first


@pytest.fixture
def groups(port):
    """Depends on `port`, so that the processes are gone before their ports are given up."""
    with closing(Groups()) as started:
        yield started
