"""Every scenario that `rollbook drill run` knows."""

from rollbook.drill import deleting, long_replies, models, moves, races, rolling, scenarios  # noqa: F401 (Importing registers them.)
from rollbook.drill.matrix.scenarios import ENTRIES

SCENARIOS = scenarios.SCENARIOS | {name: entry.scenario for name, entry in ENTRIES.items()}
