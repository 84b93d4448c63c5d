"""What a server does to a request because of how it was started, and shows in no answer."""

from contextlib import suppress
from functools import partial
from typing import Any

from rollbook.engines.servers import questions
from rollbook.engines.servers.memory import Memory
from rollbook.engines.servers.questions import Server
from rollbook.wire.engine_failures import Dropped, Failed
from rollbook.wire.parsing.fields import Json

_PENALTIES = ("presence_penalty", "frequency_penalty", "repetition_penalty")


class Setup(Memory):
    """Each answer is None if the server does not give one."""

    async def sglangs_options(self, server: Server) -> Json | None:
        """Its scheduler answers one such request in each step, and an update aborts thousands of calls."""
        found = await self.recall(server, partial(questions.look_up, server, b"/server_info", root=True))
        return found if isinstance(found, dict) else None

    async def vllms_penalties(self, server: Server, model: Any) -> Json | None:
        """What a request gets that names none. It may lack `repetition_penalty`."""
        return await self.recall((server, str(model)), partial(_penalties, server, model))


async def _penalties(server: Server, model: Any) -> Json | None:
    """The first route needs `--enable-scale-out`. The second costs a token."""
    for path, body in (
        (questions.RENDER, {"messages": questions.GREETING}),
        (b"/responses", {"input": questions.GREETING, "max_output_tokens": 1, "store": False}),
    ):
        with suppress(Dropped, Failed):  # A gateway may fail on a path that it lacks.
            match await questions.look_up(server, path, body | {"model": model}):
                case {"sampling_params": {"presence_penalty": _} as found} | (
                    {"presence_penalty": _} as found
                ):
                    return {key: found[key] for key in _PENALTIES if key in found}
    return None
