"""Makes a short history pass through snapshots and the index."""

from rollbook.protocol import timing
from rollbook.protocol.keepers import janitor

janitor.SEGMENT_BYTES, janitor.SEGMENT_SNAPSHOTS, janitor.WASTE_OF_RUNNING = 2048, 3, 0
timing.OFFLOAD_IDLE = timing.OFFLOAD_ENDED = 0.6
