"""Simulated agents that fork, lose replies and slide their windows far more often than in the usual seeds.

python journal/experiments/equal_replies.py FIRST LAST
"""

import sys
from random import Random

from rollbook.sim.run import simulate
from rollbook.sim.world import World

OFTEN = {"forks": 3, "parallel": 2.5} | dict.fromkeys(
    ("discards", "gives_up", "reset", "hidden", "close", "reads_and_resets"), 2
)
LIKELY = (
    "forks reset close hidden names_parents discards gives_up parallel keys words long_replies tools "
    "reads_and_resets latest"
)
POSSIBLE = (
    "restore reruns survivors windows opaque rewritten_ids edits unmarked one_agent token plain_keys "
    "memory_images old_snapshots rewinds serves_old_keys used side_calls drops"
)
ALWAYS = "equal_replies windows long_replies token restore words reset hidden forks parallel"
SMALL = {"hosts": 1, "workers": 2, "shards": 1, "keepers": 1, "racks": "", "spares": 0, "weather": "faulty"}
SMALL |= {"duration_s": 5, "agents": 4, "think_s": 0.1, "pause_limit_s": 5, "hasty": True}
SMALL |= dict.fromkeys(("names_racks_late", "changes_hosts", "loses_host", "churns", "purges"), False)
usual = World.tends
World.tends = lambda self, habit, p: usual(self, habit, min(max(p, 0.7), p * OFTEN.get(habit, 1)))

for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
    rng = Random(seed + 0.5)
    habits = [each for each in LIKELY.split() if rng.random() < 0.7]
    habits += [each for each in POSSIBLE.split() if rng.random() < 0.35]
    own = {"faults": ("crash",) * (rng.random() < 0.3), "generate_s": rng.choice([0.05, 0.2])}
    if failure := simulate(
        seed, habits=(*ALWAYS.split(), *habits), small_buffers=False, **SMALL, **own
    ).failure:
        print(seed, failure, flush=True)
