import pytest

from tests.core.shard import Run


@pytest.fixture(params=["ledger", "archive", "indexed"])
def run(request, monkeypatch):
    if request.param == "indexed":
        monkeypatch.setattr("rollbook.core.shard.state.branch.SCANNED_CALLS", 0)
    return Run(request.param)
