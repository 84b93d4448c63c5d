"""What the tests of this folder share."""

from rollbook.wire.parsing.jsontext import dumps
from tests.wire.samples import request, user


def record(generated, basis=None, messages=None, **fields):
    chat = request(messages or [user("Hi")], **fields)
    return chat.row(dumps(chat.reply("call-1", generated)), generated, basis)
