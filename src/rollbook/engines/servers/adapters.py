"""The name under which a server applies an adapter.

SGLang lists one by its own name, but applies it only for `BASE:ADAPTER`. Any other name gets the base model.
"""

from functools import partial

from cachetools import LRUCache

from rollbook.core.errors import ApiError
from rollbook.engines.servers import questions
from rollbook.engines.servers.memory import Memory
from rollbook.engines.servers.pool import note_paused_server
from rollbook.engines.servers.questions import Server
from rollbook.engines.servers.setup import Setup
from rollbook.wire.engine_failures import Paused


class Adapters(Memory):
    def __init__(self, setup: Setup) -> None:
        super().__init__()
        self._setup = setup
        self.names: LRUCache[str, str] = LRUCache(4096)
        """What to send for each of the trainer's names that has been looked up."""
        self.pinned: str | None = None
        """What to send in place of the file's name."""

    async def look_up(self, server: Server, name: str) -> None:
        """Raises a 502 if the server would answer to it with weights that it does not name."""
        if found := name if ":" in name else await self.recall(name, lambda: self._as_sent(server, name)):
            self.names[name] = found
            return
        why = (
            f"The model server lists no model or adapter {name[:200]!r}, and would answer with its base model"
        )
        raise ApiError(502, "model_not_loaded", f"{why}. Load it before you name it.")

    async def look_up_pin(self, server: Server, name: str, *, of_table: bool) -> None:
        """With no adapters the file may call the model anything, so only an adapter's name is kept."""
        try:
            found = await self.recall(
                ("pin", name), partial(self._pin_as_sent, server, name, of_table=of_table)
            )
        except Paused:
            if of_table:  # The server has said so itself.
                note_paused_server()
            raise
        if found and found != name:
            self.pinned = found

    async def _pin_as_sent(self, server: Server, name: str, *, of_table: bool) -> str | None:
        """None if it may be an adapter that is yet to be loaded. A table's name need never be one."""
        if found := name if ":" in name else await self._as_sent(server, name):
            return found
        match await self._setup.sglangs_options(server):
            case {"enable_lora": True} if of_table:
                try:
                    await questions.ask(server, b"/ready", root=True)
                except Paused:  # In an update, or since a failed check, which only a good one clears.
                    await questions.ask(server, b"/health_generate", root=True)
                    await questions.ask(server, b"/ready", root=True)  # A check passes in a pause too.
                return await self._as_sent(server, name)
            case {"enable_lora": True}:
                raise Paused(
                    f"lists no model or adapter {name[:200]!r}, and would answer with its base model"
                )
            case {"enable_lora": _}:
                return name
        return None

    async def _as_sent(self, server: Server, name: str) -> str | None:
        match await questions.look_up(server, b"/models"):
            case {"data": list(listed)}:
                listed_models = [listed_model for listed_model in listed if isinstance(listed_model, dict)]
                for listed_model in listed_models:
                    if listed_model.get("id") == name:
                        long = listed_model.get("parent") and not any(map(questions.is_vllm, listed_models))
                        return f"{listed_model['parent']}:{name}" if long else name
                if any(listed_model.get("owned_by") == "sglang" for listed_model in listed_models):
                    # After an update from disk, it lists that folder in place of its own name.
                    options = await self._setup.sglangs_options(server) or {}
                    return name if options.get("served_model_name") == name else None
        return name
