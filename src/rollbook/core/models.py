"""Which model answered a call, and what a trainer has set for one rollout. Field order is a stored format."""

from typing import NamedTuple

from msgspec import Struct

DEFAULT = "default"
"""The name of a cluster's only model, if it has no tables."""


class Source(Struct, frozen=True, array_like=True, gc=False):
    """The model that a call went to, as it was set up then. None stands for a trained `DEFAULT`."""

    name: str
    trained: bool


def name_of(source: Source | None) -> str:
    return source.name if source else DEFAULT


def is_trained(source: Source | None) -> bool:
    return not source or source.trained


def request_for(model: str, request_id: str | None) -> str | None:
    """The same id for another model is another request."""
    return request_id and (request_id if model == DEFAULT else f"{model} {request_id}")


class Role(NamedTuple):
    """A model's place among the cluster's."""

    name: str = DEFAULT
    trained: bool = True
    only: bool = True
    """It is trained, and no other is."""

    @property
    def source(self) -> Source | None:
        return None if self.name == DEFAULT and self.trained else Source(self.name, self.trained)


ONLY = Role()


class Overrides(Struct, frozen=True, array_like=True, gc=False, omit_defaults=True):
    """What a trained model's servers are sent, in place of that model's own pins."""

    model: str | None = None
    sampling: dict[str, int | float] = {}
    priority: int | None = None
    max_length: int | None = None
    """The most tokens of a call's prompt and reply together, and so of a sample."""


class Settings(Struct, frozen=True, array_like=True, gc=False):
    """A rollout's own. They are set before its first call, and never change."""

    overrides: Overrides | None = None
    train: bool = True
    max_calls: int | None = None
    max_tokens: int | None = None
