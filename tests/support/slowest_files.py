"""A pytest plugin. It makes `--durations` list files too, since one may have many tests of a second each.

It also lists what takes the most CPU, which bounds CI's time. A process counts for the test in which it ends,
so a shared cluster counts for its last test.
"""

import os
from collections import Counter

import pytest

_COUNTED = pytest.StashKey()


def _cpu_s():
    return sum(os.times()[:4])


def pytest_collection_finish(session):
    session.stash[_COUNTED] = _cpu_s()


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    report, stash, now = (yield), item.session.stash, _cpu_s()
    report.cpu_s, stash[_COUNTED] = now - stash[_COUNTED], now
    return report


def pytest_terminal_summary(terminalreporter, config):
    if not (count := config.getoption("durations")):
        return
    seconds, files_cpu, tests_cpu = Counter(), Counter(), Counter()
    for reports in terminalreporter.stats.values():
        for report in reports:
            if hasattr(report, "cpu_s"):  # Warnings are listed there too.
                path = report.nodeid.partition("::")[0]
                seconds[path] += report.duration
                files_cpu[path] += report.cpu_s
                tests_cpu[report.nodeid.partition("[")[0]] += report.cpu_s
    for title, spent in ("slowest files", seconds), ("files by CPU", files_cpu), ("tests by CPU", tests_cpu):
        terminalreporter.section(f"{title}, of {spent.total():.0f} s in all")
        for name, each in spent.most_common(count):
            terminalreporter.line(f"{each:6.0f} s  {name}")
