"""What the tests of this folder share."""


async def roll_and_restore(trainer):
    await trainer.play(1)
    name = await trainer.checkpoint()
    await trainer.play(1)
    await trainer.restore(name)
    await trainer.play(2)
