"""A worker's models, and which of them a request's `model` picks."""

from collections.abc import Iterator, Mapping, Sequence

from rollbook.config import ANY_NAME
from rollbook.core.errors import ApiError
from rollbook.engines.upstream import Upstreams
from rollbook.wire.parsing.jsontext import dumps


class Models:
    """They share one scheduler, since they share the worker's event loop."""

    def __init__(self, each: Sequence[Upstreams], aliases: Mapping[str, Sequence[str]] | None = None) -> None:
        """With no `aliases`, the cluster has no tables, and its one model takes every name."""
        self._each, self.scheduler = each, each[0].scheduler
        self._by_name: dict[str, Upstreams] = {}
        for model in sorted(each, key=lambda model: not model.role.trained):
            model.scheduler, name = self.scheduler, model.role.name
            self._by_name |= dict.fromkeys([name, *aliases[name]] if aliases else [ANY_NAME], model)
        self._others = self._by_name.pop(ANY_NAME, None)

    def __iter__(self) -> Iterator[Upstreams]:
        return iter(self._each)

    def pick(self, asked: object) -> Upstreams:
        if found := (self._by_name.get(asked) if isinstance(asked, str) else None) or self._others:
            return found
        what = (
            f"No model is named {asked[:200]!r}" if isinstance(asked, str) else "The request names no `model`"
        )
        raise ApiError(404, "model_not_found", f"{what}. The names are {', '.join(self._by_name)}.")

    def check_the_way(self) -> str | None:
        """Why this worker cannot reach the servers of some model, though others can."""
        return next(filter(None, [model.pool.check_the_way() for model in self._each]), None)

    async def listing(self, rollout: str) -> bytes:
        """The names that an agent may ask for, the trained ones first. With no tables, the servers say."""
        if not self._by_name:
            return await self._each[0].models(rollout)
        listed_models = [
            {"id": name, "object": "model", "created": 0, "owned_by": "rollbook"} for name in self._by_name
        ]
        return dumps({"object": "list", "data": listed_models})
