"""Every limit on what a client or an engine may bring. docs/reference/limits.md has the answer past each."""

MIB = 2**20

# One request
BODY_BYTES = 64 * MIB
"""As sent, once decompressed or rebuilt, and with the history that `previous_response_id` stands for."""
PIECES = 2**16
"""Of a body that is sent in pieces."""
CONTROL_BODY_BYTES = MIB
"""Except for a commit's, which may have `BODY_BYTES`, a repartition's and a reopening's."""
REOPENINGS = 10_000
"""Of the rollouts that one `reopen` names."""
REOPENING_BYTES = 4 * MIB
"""It is room for so many of the longest ids."""
METADATA_BYTES = 40 * MIB
"""Of a checkpoint's. It is room for `WITHOUT` ids of 64 bytes, each with a snapshot id as long."""
WITHOUT = 300_000
"""Of the rollouts that a commit names. So many of the longest ids fit in `BODY_BYTES`."""
WORLD = 1024
"""Of the ranks that divide the endings among them."""
BACKLOG = 10_000
"""Of the unread endings that one cursor lists. It then still fits in `URL_BYTES`."""
CURSORS_BYTES = 16 * MIB
"""Of the body of a repartition."""
URL_BYTES = 2**16
"""Room for the most rollouts that a query may name, at their longest and percent-encoded."""
DELETIONS = 1000
"""Of the rollouts or checkpoints that one request names."""
RETIRED_RANGES = 1024
"""Each first call is compared with them all."""
HOLDS = 1000
"""Of the rollouts that one hold, release or rewind names."""
LISTED_ROLLOUTS = 1000
"""On one page of a search."""
LISTED_METADATA_BYTES = 4096
"""A search gives larger metadata as null."""
CHILDREN = 64
"""Of one fork."""
COMMAS = 2_000_000
BRACKETS = 750_000
"""Opening ones. Both are counted before parsing, in strings too, to bound its memory and time."""
VALUES = 400_000
NESTING = 128
HUGE_FLOATS = 10_000
"""In one tool call's arguments, or the tools or settings. The canonical form writes out 1e308 in full."""
LONG_NUMBERS = 256
"""Of 4,300 digits, which is the most that Python reads. A number costs the square of its length."""
TURNS = 20_000
TOOLS = 10_000
TOKENISED_BYTES = 8 * MIB
"""Of the messages and tools that token-in mode tokenises for one call: about two million tokens."""
BODY_PATIENCE_S = 60.0
"""Longer than two pauses, since a sandbox may be frozen for its snapshot while it sends."""
BODY_BYTES_PER_S = 2**17
"""Each byte that arrives extends the patience at this rate."""
ANSWER_BYTES = 128 * MIB
"""Of a model server's answer."""

# One rollout, over all workers
ROLLOUT_OPEN_CALLS = 512
ROLLOUT_CALLS = 50_000
ROLLOUT_SMALL_BYTES = 32 * MIB
"""One that has stored more may go on only while the disks have as much again to spare."""
SAVED_TOKEN_BYTES = 16 * MIB
"""Of its unfinished generations. Past that they go on, and save no more."""
SAVED_EXPERT_BYTES = 4 * MIB
"""Of the routed experts that one reply saves."""
ERROR_BYTES = 500
"""Of the message that a failed call keeps."""
EXCERPT_BYTES = 8192
"""Of the request that it keeps, before compression."""
EXCERPTS = 3
"""Only so many of the latest failed calls keep their requests."""
ANCESTRY_BYTES = 2 * BODY_BYTES
"""Of the stored rows that a `previous_response_id` stands for, or that a fork copies."""

# One worker
WORKER_REQUESTS = 20_000
WORKER_BYTES = 2048 * MIB
"""Of the requests and replies that it holds, from a body's first byte until the answer."""
WORKER_LISTINGS = 64
WORKER_FORKS = 4
WORKER_VERIFICATIONS = 4
WORKER_CONTROL_BYTES = 32 * MIB
"""Of control requests' bodies, and as much again of commits', and of the metadata or rollouts being read."""
LARGE_CONTROL_BYTES = 2**16
"""Smaller bodies and metadata wait for no room."""
ROLLOUT_SHARE = 4
"""One rollout may take one part in this many of a worker's bytes."""
PIECES_SHARE = 4
"""The pieces of earlier requests may have one part in this many, while no request needs it."""
COSTLY_S = 0.002
"""After a step of parsing that took longer, that rollout's other requests wait as long again."""
TURN_PATIENCE_S = 10.0
CAP_SHARE = 8
"""Under a cap on its memory, a worker holds one part in this many. The rest is for copies and parsing."""
CONTAINER_SHARE = 4
"""And this is for a container's workers together. Its limit counts only the memory that is in use."""

# The work of one arrival. Past these, nothing is refused.
EQUAL_CALLS = 2 * ROLLOUT_OPEN_CALLS
"""The most calls with an equal request or reply that are compared."""
CANDIDATES_SHOWN = 8
"""Of an ambiguous link."""
PROOFS_FOLLOWED = 32
"""How many calls are followed back from a proof, to find the marks and echoes that need not be stored."""
TOKEN_PARENTS = 4096
"""The most calls that a rollout may have for a worker to be sent them all, for a prompt of token ids."""
LATE_TRY_SAMPLES = 8
"""After a try that never came, this many equal calls can cost more than one retry each."""
REMEMBERED_REQUESTS = 2 * ROLLOUT_OPEN_CALLS
"""How many of a rollout's replays and refusals, and of the trainer's `request_id`s for it, are remembered."""
EXPLAINED_STEPS = 20_000
"""The most stored turns that are searched to say where a history differs."""
