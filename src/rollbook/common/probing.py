"""How soon agents find a worker silent. The drill's share these, without the packages of `rollbook.agent`."""

PROBE_EVERY_S = 3.0
"""While a request waits, and nothing else has been heard from its worker."""
PROBE_S = 2.5
"""Two in a row take longer than the cluster waits before it fences a silent worker."""
