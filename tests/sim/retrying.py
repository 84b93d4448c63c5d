"""A scripted client that drops its connection and tries again."""

import asyncio

from rollbook.sim.history import NEVER


class Client:
    """One call's tries, which go to the workers in turn."""

    def __init__(self, stage):
        self.stage, self.prompt, self.tries = stage, stage.fleet.first_prompt(), []

    def send(self, generate_s=None):
        stage, count = self.stage, len(self.tries)
        worker = stage.workers[count % len(stage.workers)]
        sent = stage.fleet.send(self.prompt, 1, worker, marked=bool(count), pinned=False, count=count)
        sent.generate_s = generate_s
        self.tries.append(sent)
        return sent

    async def reaches_model(self, generate_s=None):
        sent = self.send(generate_s)
        await self.stage.until(lambda: sent.exchange.admitted_at < NEVER)
        return sent

    async def snapshot(self, pause_s=1, *, retries=False):
        name = f"c{len(self.tries)}"
        prepared = await self.stage.requests.prepare(name, 0, 28, "refuse")
        self.tries[-1].drop("reset")
        if retries:
            await asyncio.sleep(0.5)
            self.send()
        await asyncio.sleep(pause_s)
        assert (await self.stage.requests.commit(name, prepared.epoch)).state == "committed"

    async def generations(self):
        await (last := self.tries[-1]).over
        assert last.exchange.read, f"The call failed: {last.exchange.error}"
        return sum(each.exchange.generated for each in self.tries)
