"""What a server does to a request because of how it was started, and shows in no answer."""

from functools import partial

from rollbook.engines.servers import questions
from rollbook.engines.servers.memory import Memory
from rollbook.engines.servers.questions import Server
from rollbook.wire.parsing.fields import Json


class Setup(Memory):
    """Each answer is None if the server does not give one."""

    async def sglangs_options(self, server: Server) -> Json | None:
        """Its scheduler answers one such request in each step, and an update aborts thousands of calls."""
        found = await self.recall(server, partial(questions.look_up, server, b"/server_info", root=True))
        return found if isinstance(found, dict) else None
