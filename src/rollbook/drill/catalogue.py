"""Every scenario that `rollbook drill run` knows."""

from rollbook.drill import (  # noqa: F401 (Importing registers them.)
    deleting,
    long_replies,
    models,
    moves,
    races,
    rolling,
    scenarios,
    tree_search,
)
from rollbook.drill.matrix.scenarios import ENTRIES

SCENARIOS = scenarios.SCENARIOS | {name: entry.scenario for name, entry in ENTRIES.items()}
