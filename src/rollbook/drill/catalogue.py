"""Every scenario that `rollbook drill run` knows."""

from rollbook.drill import deleting, moves, races, scenarios  # noqa: F401 (Importing registers their scenarios.)
from rollbook.drill.matrix.scenarios import ENTRIES

SCENARIOS = scenarios.SCENARIOS | {name: entry.scenario for name, entry in ENTRIES.items()}
