"""What the tests of this folder share."""


async def roll_and_restore(trainer):
    await trainer.play(1)
    name = await trainer.checkpoint()
    await trainer.play(1)
    await trainer.restore(name)
    await trainer.play(2)


ANSWER = b"HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nhello"
