import pytest

from rollbook.core.shard.state import rollout
from tests.core.shard import Run


@pytest.fixture(params=["ledger", "archive", "indexed"])
def run(request, monkeypatch):
    if request.param == "indexed":
        monkeypatch.setattr(rollout, "SCANNED_CALLS", 0)
    return Run(request.param)
