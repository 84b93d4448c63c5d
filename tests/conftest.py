import gc
import os
import signal
import sys
from pathlib import Path

import pytest

pytest.register_assert_rewrite("tests.support", "tests.clients.harness")
pytest_plugins = ["tests.support.cpu_limit", "tests.support.slowest_files", "tests.support.steady_clock"]

# Where the test command puts etcd when the machine has none.
TOOLS = Path(__file__).parent.parent / ".tools" / "bin"
os.environ["PATH"] = f"{os.environ['PATH']}{os.pathsep}{TOOLS}"

# A shell ignores it for a command that it starts with `&`, and the tests' own processes would inherit that.
if signal.getsignal(signal.SIGINT) is signal.SIG_IGN:
    signal.signal(signal.SIGINT, signal.default_int_handler)

_AGAIN_S = 10
_SETTINGS = pytest.StashKey()


def pytest_configure(config):
    """Linux often shares the CPU equally among sessions, and each host of a cluster has one of its own.

    In CI's one session, all runners and their model servers would together get as much as a single host.
    Those in the idle class stay there, since a session would raise them. Outside CI, Ctrl-C must reach all.
    """
    is_runner_of_ci = "CI" in os.environ and hasattr(config, "workerinput")
    if is_runner_of_ci and sys.platform == "linux" and os.sched_getscheduler(0) != os.SCHED_IDLE:
        os.setsid()


@pytest.hookimpl(wrapper=True)
def pytest_collection():
    """The modules and the list of tests last until the end, so the garbage collector need never walk them."""
    gc.disable()
    try:
        return (yield)
    finally:
        gc.freeze()
        gc.enable()


class _Folder(pytest.Package):
    """A package with no `__init__.py`, so that a fixture of that scope ends as its runner leaves the folder.

    Otherwise each runner would keep every shared cluster that it had ever used running until the end.
    """

    def setup(self):
        pass


def pytest_collect_directory(path, parent):
    return _Folder.from_parent(parent, path=path)


@pytest.fixture(autouse=True)
def _own_state(tmp_path_factory):
    """Commands keep their unanswered requests there, and one test's must not reach the next."""
    os.environ["XDG_STATE_HOME"] = str(tmp_path_factory.getbasetemp() / "state" / os.urandom(8).hex())


@pytest.hookimpl(wrapper=True)
def pytest_timeout_set_timer(item, settings):
    """A test that has run out of time may wait again as it unwinds, as `with Popen(...)` does."""
    item.stash[_SETTINGS], result = settings, (yield)
    if signal.getitimer(signal.ITIMER_REAL)[0]:
        signal.setitimer(signal.ITIMER_REAL, settings.timeout, _AGAIN_S)
    return result


@pytest.hookimpl(wrapper=True)
def pytest_runtest_teardown(item):
    """The timer is cancelled when a test fails, and its fixtures have yet to wait for their processes."""
    if not signal.getitimer(signal.ITIMER_REAL)[0] and (settings := item.stash.get(_SETTINGS, None)):
        item.ihook.pytest_timeout_set_timer(item=item, settings=settings)
    return (yield)


def pytest_runtest_logreport(report):
    """pytest names its failures only at the end, which in CI is minutes away."""
    if report.failed and "CI" in os.environ and "PYTEST_XDIST_WORKER" not in os.environ:
        why = next((line for line in report.longreprtext.splitlines() if line.startswith("E ")), "")
        print(f"\nHas failed: {report.nodeid} {why[:300]}", file=sys.stderr, flush=True)
