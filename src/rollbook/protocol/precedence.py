"""How long a checkpoint goes ahead of calls."""

REOPENING_S = 1.0
"""The longest that a reopening keeps other work waiting."""
LULL_S = 0.05
"""Nor does it once no held reply has left for this long, since the rest are waiting for somebody else."""
