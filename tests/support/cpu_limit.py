"""A pytest plugin. Tests that read no clock share their cores, and may stand still for minutes.

So their time limit counts their own CPU, which no neighbour uses up.
"""

import signal
from pathlib import Path

import pytest

CLOCKLESS = {Path(__file__).parent.parent / name for name in ("sim", "core", "wire", "fuzz", "native")}
STARVED_S = 3600
"""For a test that waits for ever, or whose work is in another process."""
LIMIT_S = 300
_AGAIN_S = 10


def renewed(items):
    """For a search of many seeds, so that the limit is on each one, and not on how lucky the search is."""
    for item in items:
        if signal.getitimer(signal.ITIMER_PROF)[0]:
            signal.setitimer(signal.ITIMER_PROF, LIMIT_S, _AGAIN_S)
        yield item


def pytest_collection_modifyitems(items):
    for item in items:
        if item.path.parent in CLOCKLESS:
            item.add_marker(pytest.mark.timeout(STARVED_S))


@pytest.fixture(autouse=True)
def _limited_by_cpu(request):
    if request.path.parent not in CLOCKLESS:
        yield
        return
    before = signal.signal(signal.SIGPROF, lambda *_: pytest.fail(f"It took over {LIMIT_S} s of CPU."))
    signal.setitimer(signal.ITIMER_PROF, LIMIT_S, _AGAIN_S)
    yield
    signal.setitimer(signal.ITIMER_PROF, 0)
    signal.signal(signal.SIGPROF, before)
