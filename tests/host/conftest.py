from contextlib import closing

import pytest

from tests.host.support import Groups, reserved_ports


@pytest.fixture
def port():
    with reserved_ports() as first:
        yield first


@pytest.fixture
def groups(port):
    """Depends on `port`, so that the processes are gone before their ports are given up."""
    with closing(Groups()) as started:
        yield started
