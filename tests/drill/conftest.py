import shutil

import pytest

from rollbook.drill.settings import Settings
from tests.drill.runs import KEPT, RUNS, TINY


@pytest.fixture
def tiny():
    return Settings(TINY, workers=1, processes=1, hold_s=1.5)


@pytest.fixture(scope="session")
def kept(tmp_path_factory):
    """The directory of each real drill's kept record."""
    directories = {name: tmp_path_factory.mktemp(name) for name in RUNS}
    for name, directory in directories.items():
        shutil.unpack_archive(KEPT / f"{name}.tar.xz", directory, filter="data")
    return directories


@pytest.fixture
def real_run(kept):
    return kept["everything"]
