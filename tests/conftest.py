import os
from pathlib import Path

import pytest

pytest.register_assert_rewrite("tests.support", "tests.clients.harness")

# Where the test command puts etcd when the machine has none.
TOOLS = Path(__file__).parent.parent / ".tools" / "bin"
os.environ["PATH"] = f"{os.environ['PATH']}{os.pathsep}{TOOLS}"
