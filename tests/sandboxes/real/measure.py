"""The times in docs/reference/drivers.md. The model answers at once.

scripts/test-sandboxes -n 0 -s -q tests/sandboxes/real/measure.py
"""

import statistics

from tests.sandboxes.real.tour import Tour
from tests.support.upstream import running_upstream

RUNS = 3


def test_times(driver, tmp_path):
    runs = []
    for number in range(RUNS):
        (folder := tmp_path / str(number)).mkdir()
        with running_upstream() as upstream:
            (tour := Tour(driver, folder, upstream)).run()
        runs.append(tour.times)
        for name in driver.sandboxes():
            driver.stop(name)
        driver.delete("s")
    print(f"\n{type(driver).__name__}: median and worst of {RUNS}, in seconds")
    for what in runs[0]:
        times = [each[what] for each in runs]
        print(f"  {what:20} {statistics.median(times):6.2f} {max(times):6.2f}")
