"""Steps that the scripts about a pause share."""


async def generating(stage, seconds):
    connection = stage.send(stage.workers[0])
    connection.generate_s = seconds
    await stage.until(lambda: connection.exchange.call)
    return connection


async def commit(stage, prepared):
    checkpoint = await stage.requests.commit(prepared.name, prepared.epoch)
    await stage.requests.read_checkpoint(stage.world.history.pauses[prepared.epoch])
    return checkpoint.counts
