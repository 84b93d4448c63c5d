"""A pytest plugin. It makes `--durations` list files too, since one may have many tests of a second each."""

from collections import Counter


def pytest_terminal_summary(terminalreporter, config):
    if not (count := config.getoption("durations")):
        return
    seconds = Counter()
    for reports in terminalreporter.stats.values():
        for report in reports:
            if hasattr(report, "duration"):  # Warnings are listed there too.
                seconds[report.nodeid.partition("::")[0]] += report.duration
    terminalreporter.section(f"slowest files, of {seconds.total():.0f} s in all")
    for path, spent in seconds.most_common(count):
        terminalreporter.line(f"{spent:6.0f} s  {path}")
