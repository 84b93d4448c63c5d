"""The settings of the models, and of how workers use their servers."""

import re
from typing import Annotated
from urllib.parse import urlsplit

import msgspec
from msgspec import Meta, Struct

from rollbook.config.urls import model_servers, require_urls

_RECORDED = re.compile(r"sampling_mask|top_logprobs:[1-9][0-9]{0,3}")
ANY_NAME = "*"
"""The alias that takes every other name, and requests that give none."""
ModelName = Annotated[str, Meta(min_length=1, max_length=200)]


class Sampling(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """What every call is sampled with, in place of the agent's own settings."""

    temperature: Annotated[float, Meta(ge=0, le=100)] | None = None
    top_p: Annotated[float, Meta(gt=0, le=1)] | None = None
    top_k: Annotated[int, Meta(ge=-1, le=2**53)] | None = None
    min_p: Annotated[float, Meta(ge=0, le=1)] | None = None
    repetition_penalty: Annotated[float, Meta(gt=0, le=100)] | None = None
    presence_penalty: Annotated[float, Meta(ge=-2, le=2)] | None = None
    frequency_penalty: Annotated[float, Meta(ge=-2, le=2)] | None = None
    max_tokens: Annotated[int, Meta(ge=1, le=2**53)] | None = None
    """A request's own limit counts if it is lower."""

    def given(self) -> dict[str, float]:
        return dict(msgspec.to_builtins(self))


class Engine(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """How the workers use the model servers."""

    api_key: Annotated[str, Meta(pattern=r"^[!-~]+\Z")] | None = None
    update_patience_s: Annotated[float, Meta(gt=0)] = 300
    """How long a call is retried while the servers abort it or answer 503, as they do in a weight update."""
    routed_experts: bool = False
    """Records each token's experts, so that a trainer can replay the routing. It is off since a call with
    none then fails, and answers grow by megabytes. Turn it on to train a mixture of experts, in token-in
    mode. See journal/weight-versions.md."""
    tokenizer: str | None = None
    """A Hugging Face model's name, or a folder. It turns token-in mode on.
    That keeps a rollout in one sample. It is off since it needs the model's files and the `tokens` extra.
    Turn it on for real training. See journal/token-in.md."""
    renderer: str | None = None
    """A model family that `renderers` knows, or "template". The default goes by the tokenizer's name."""
    model: Annotated[str, Meta(min_length=1)] | None = None
    """The name that every call asks the servers for, in place of the agent's.
    It is unset since only the operator knows it. Set it for agents that name models of their own.
    See journal/what-the-engine-gets.md."""
    sampling: Sampling = Sampling()
    """Pins give the trainer samples from the distribution that it assumes. There are none by default, since
    only it knows that. Set them for agents that choose their own. See journal/what-the-engine-gets.md."""
    admin_api_key: Annotated[str, Meta(pattern=r"^[!-~]+\Z")] | None = None
    """SGLang's. It is sent only to abort one generation, whose client has left or whose tokens are to be
    saved. It is a secret, so it has no default. Set it with any SGLang. See journal/real-engines.md."""
    save_every_s: Annotated[float, Meta(ge=0, le=86400)] = 30
    """How often a long generation's tokens are saved in the ledger. With 0 they never are."""
    record: tuple[str, ...] | None = None
    """What every reply must have to be trained on: "sampling_mask", "top_logprobs:K" or both. Unless it is
    empty, masks are also recorded wherever an engine gives them. Top logprobs let a trainer centre its
    scores. They are off since each takes 8 bytes a token, and vLLM's answers grow tenfold. Turn them on if
    the loss uses them. See journal/sampling-masks.md."""

    @property
    def top_logprobs(self) -> int:
        """How many to record for each token."""
        return max((int(each.partition(":")[2] or 0) for each in self.record or ()), default=0)

    def __repr__(self) -> str:
        return f"<Engine with tokenizer {self.tokenizer!r}>"  # Never the key.

    def __post_init__(self) -> None:
        if self.renderer and not self.tokenizer:
            raise ValueError("`renderer` needs `tokenizer`")
        for each in self.record or ():
            if not _RECORDED.fullmatch(each):
                known = '"sampling_mask", and "top_logprobs:K" with K from 1 to 9999'
                raise ValueError(f"`record` has {each!r}, but takes only {known}")


class Model(Engine, frozen=True, forbid_unknown_fields=True, omit_defaults=True, kw_only=True):
    """One of several models. A request picks it by its table's name or an alias."""

    upstreams: Annotated[list[str], Meta(min_length=1)]
    train: bool = True
    aliases: list[ModelName] = []

    def __post_init__(self) -> None:
        super().__post_init__()
        self.upstreams[:] = model_servers(self.upstreams)
        require_urls("upstreams", self.upstreams)
        if self.api_key and any(urlsplit(url).username is not None for url in self.upstreams):
            raise ValueError("Give the model servers an API key or a password in their URLs, not both")
