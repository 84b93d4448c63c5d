"""The name under which a server applies an adapter.

SGLang lists one by its own name, but applies it only for `BASE:ADAPTER`. Any other name gets the base model.
"""

from cachetools import LRUCache

from rollbook.core.errors import ApiError
from rollbook.engines.servers import questions
from rollbook.engines.servers.memory import Memory
from rollbook.engines.servers.questions import Server
from rollbook.wire.engine_failures import Paused


class Adapters(Memory):
    def __init__(self) -> None:
        super().__init__()
        self.names: LRUCache[str, str] = LRUCache(4096)
        """What to send for each of the trainer's names that has been looked up."""
        self.pinned: str | None = None
        """What to send in place of the file's name."""

    async def look_up(self, server: Server, name: str) -> None:
        """Raises a 502 if the server would answer to it with weights that it does not name."""
        if found := name if ":" in name else await self.recall(name, lambda: _as_sent(server, name)):
            self.names[name] = found
            return
        why = (
            f"The model server lists no model or adapter {name[:200]!r}, and would answer with its base model"
        )
        raise ApiError(502, "model_not_loaded", f"{why}. Load it before you name it.")

    async def look_up_pin(self, server: Server, name: str) -> None:
        """With no adapters the file may call the model anything, so only an adapter's name is kept."""
        found = await self.recall(("pin", name), lambda: _pin_as_sent(server, name))
        if found and found != name:
            self.pinned = found


async def _pin_as_sent(server: Server, name: str) -> str | None:
    """None if it may be an adapter that is yet to be loaded."""
    if found := name if ":" in name else await _as_sent(server, name):
        return found
    match await questions.look_up(server, b"/server_info", root=True):
        case {"enable_lora": True}:
            raise Paused(f"lists no model or adapter {name[:200]!r}, and would answer with its base model")
        case {"enable_lora": _}:
            return name
    return None


async def _as_sent(server: Server, name: str) -> str | None:
    match await questions.look_up(server, b"/models"):
        case {"data": list(listed)}:
            cards = [card for card in listed if isinstance(card, dict)]
            for card in cards:
                if card.get("id") == name:
                    return (
                        f"{card['parent']}:{name}"
                        if card.get("parent") and not any(map(questions.is_vllm, cards))
                        else name
                    )
            if any(card.get("owned_by") == "sglang" for card in cards):
                # After an update from disk, it lists that folder in place of its own name.
                options = await questions.look_up(server, b"/server_info", root=True)
                return (
                    name if isinstance(options, dict) and options.get("served_model_name") == name else None
                )
    return name
