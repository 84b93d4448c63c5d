"""The drill on a link that loses agents' packets, and with a fault in the workers if asked. It needs root.

python -m tests.network.measure_losses LOSS [PLANT]

See journal/lost-packets.md.
"""

import asyncio
import os
import sys
import tempfile
from pathlib import Path

from msgspec.structs import replace

from rollbook.drill import record, runner
from rollbook.drill.checks import History, check
from rollbook.drill.scenarios import Scenario
from rollbook.drill.settings import Settings
from rollbook.drill.traffic.profile import Profile
from tests.network.rig import _shell, private_network

PROFILE = Profile(120, first_kb=20, last_kb=100, latency_s=0.5, max_latency_s=2, think_s=0.5)
SETTINGS = Settings(PROFILE, hosts=1, workers=2, https=False, processes=1, hold_s=2, restores=0)
TABLE = f"""table ip loss {{
    set agents {{ type inet_service; flags dynamic; }}
    chain lose {{ }}
    chain sort {{
        type filter hook input priority 0
        tcp flags & (syn | ack) == syn delete @agents {{ tcp sport }}
        @th,256,64 0x{b"POST /r/".hex()} add @agents {{ tcp sport }}
        jump lose
    }}
}}"""
UP, DOWN = "tcp sport @agents", "tcp dport @agents"
SOME_UP, SOME_DOWN = f"{UP} tcp sport & 6 == 0", f"{DOWN} tcp dport & 6 == 0"
"""A quarter of the connections, as if of one machine."""

PLANTS = {
    "overlooks": """
from rollbook.adapters.net.client_socket import ClientSocket
real = ClientSocket.progress
def progress(self):
    found = real(self)
    return found if self._end % 10 else found._replace(unacknowledged=found.unacknowledged or 1)
ClientSocket.progress = progress
""",
    # It reads each request, and dates it as if it had come 33 s later.
    "holds": """
import asyncio, itertools
from rollbook.protocol.workers.attempt import Attempt
real, numbers = Attempt.begin, itertools.count()
def begin(self):
    if next(numbers) not in range(100, 400, 30):
        return real(self)
    self.arrived += 33
    asyncio.get_running_loop().call_later(33, lambda: self._error or real(self))
Attempt.begin = begin
""",
}


def lose(seconds, *which):
    _shell("nft -f -", text="".join(f"add rule ip loss lose {each} drop\n" for each in which))
    asyncio.get_running_loop().call_later(seconds, _shell, "nft flush chain ip loss lose")


def in_commits(seconds, *which):
    async def script(trainer):
        async def begin(_):
            await asyncio.sleep(SETTINGS.hold_s)
            lose(seconds, *which)

        for _ in range(2):
            await trainer.play(4)
            await trainer.try_checkpoint(expect="committed", prepared=begin)
        await trainer.play(6)

    return script


def in_play(seconds, then_s, *which, times=1):
    async def script(trainer):
        for _ in range(times):
            await trainer.play(2)
            lose(seconds, *which)
        await trainer.play(seconds + then_s)
        await trainer.checkpoint()
        await trainer.play(2)

    return script


HASTY = replace(PROFILE, hasty=1, at_home=True, leave=0.4, ways=("reset",), latency_s=0.05)
SLOW = replace(PROFILE, rollouts=600, think_s=10)
"""Otherwise the next requests would prove every held reply in time."""
LOSSES = {
    "none": (in_commits(0), SLOW),
    "acks": (in_commits(5, SOME_UP), SLOW),
    "acks-for-long": (in_commits(13, SOME_UP), SLOW),
    "limited": (in_commits(5, f"{UP} limit rate over 40/second"), SLOW),
    "resets": (in_play(0.3, 8, f"{UP} tcp flags & rst == 0", times=8), HASTY),
    "uploads": (in_play(28, 45, f"{SOME_UP} meta length > 1000"), PROFILE),
    "both-ways": (in_play(6, 66, SOME_UP, SOME_DOWN), PROFILE),
}


def main(loss, plant=None):
    script, profile = LOSSES[loss]
    with private_network(), tempfile.TemporaryDirectory() as folder:
        _shell("nft -f -", text=TABLE)
        if plant:
            Path(folder, "sitecustomize.py").write_text(PLANTS[plant])
            os.environ["PYTHONPATH"] = folder
        settings, out = replace(SETTINGS, profile=profile), Path(folder, "run")
        out.mkdir()
        asyncio.run(runner.run(Scenario(loss, script, settings), out, lambda _: None))
        found = record.load(out)
    print(loss, plant, found.end.failure, f"{len(found.attempts)} requests")
    print("Commits took", [round(pause.ended - pause.released, 1) for pause in found.pauses])
    for verdict in check(History(found)):
        print(verdict.promise, verdict.outcome, dict(verdict.violations), f"{len(verdict.excused)} excused")
        print("   ", {what: count for what, count in verdict.counts.items() if "unconfirmed" in what})
        for line in verdict.examples[:3] + verdict.excused[:1]:
            print("   ", line)


if __name__ == "__main__":
    main(*sys.argv[1:])
