"""What saving tokens achieves and costs on a server with a queue.

    python journal/experiments/queued_saves.py [vllm | sglang] [SAVE_EVERY_S] [CLIENTS]

Time is scaled: 1 s stands for 30. The stub has 8 slots, and cache for about as many prompts, each of which
takes 0.3 s to read. Replies take 0.2 to 6 s. The work that a loss would cost is the longest run of a reply's
tokens with no save in it.
"""

import asyncio
import random
import sys
import time
from itertools import pairwise

from rollbook.engines.resume import chunks
from rollbook.stub import LogNormal, Model
from rollbook.stub.answers import Engine
from rollbook.stub.ranks import Capacity, Ranks
from rollbook.stub.server import make_app
from rollbook.wire.engine_answer import ASK_FOR
from rollbook.wire.parsing.jsontext import dumps
from tests.engines.saves import Saves
from tests.engines.support import asking
from tests.support.threaded import serving

SLOTS, CALLS, PROMPT_TOKENS, TOKEN_S = 8, 96, 3000, 0.01
CAPACITY = Capacity(
    slots=SLOTS, cache_tokens=SLOTS * (PROMPT_TOKENS + 600), prefill_per_s=PROMPT_TOKENS / 0.3
)


async def main(name: str = "vllm", every_s: str = "1", clients: str = "24") -> None:
    ranks, numbers, unsaved = Ranks(CAPACITY), iter(range(CALLS)), []
    app = make_app(Model(latency_s=LogNormal(0, 0)), engine=Engine(name == "sglang"), ranks=ranks)

    async def client() -> None:
        for number in numbers:
            tokens = random.Random(number).choice([20, 50, 150, 300, 600])
            request = {"messages": [{"role": "user", "content": f"{number:4}" * PROMPT_TOKENS}], **ASK_FOR}
            request |= {"stub": {"tokens": tokens, "latency_s": tokens * TOKEN_S}}
            body, saves = dumps(request), Saves()
            made = await saves.during(upstreams.generate(f"r{number}", body))
            assert not made.restarts
            kept = (chunks.unpack(saves.chunks[: at + 1], body, ()) for at in range(len(saves.chunks)))
            edges = [sum(len(piece.made.token_ids) for piece in each[1]) for each in kept if each]
            unsaved.append(max(b - a for a, b in pairwise([0, *edges, len(made.token_ids)])) * TOKEN_S)

    async with asking(serving(app), save_every_s=float(every_s)) as upstreams:
        began = time.monotonic()
        await asyncio.gather(*(client() for _ in range(int(clients))))
        took_s = time.monotonic() - began
    counts = ranks.each["0"].counts
    readings = (counts["prompt_tokens"] - counts["cached_tokens"]) / CALLS / PROMPT_TOKENS
    print(
        f"{name}, {clients} clients, saving every {every_s} s: {took_s:.1f} s in all, "
        f"at most {max(unsaved):.2f} s of work unsaved, {counts['requests'] / CALLS:.1f} requests a call, "
        f"each prompt read {readings:.2f} times"
    )


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
