"""The options that name the models, and pin one's name and sampling."""

from pathlib import Path
from typing import Annotated, Any

from typer import BadParameter, Option

from rollbook.cli.connect import Exit, fail
from rollbook.cli.typed import entries

Tables = Annotated[
    Path | None,
    Option(
        metavar="FILE",
        help="A TOML file of [models.NAME] tables, in place of --upstream and its options.",
        show_default=False,
    ),
]
Model = Annotated[
    str | None,
    Option(
        metavar="NAME",
        help="Ask the servers for this model, whichever the agent names. '' turns that off again.",
        show_default=False,
    ),
]
Sampling = Annotated[
    list[str] | None,
    Option(
        metavar="KEY=VALUE,...",
        help="Sample with these, whatever the agent sends: temperature=1,top_p=1. '' turns that off again.",
        show_default=False,
    ),
]
Record = Annotated[
    list[str] | None,
    Option(
        metavar="WHAT,...",
        help="Train only on replies with these: sampling_mask,top_logprobs:20. 'none' records not even the "
        "masks that engines offer, and '' is the default again.",
        show_default=False,
    ),
]


def tables(file: Path | None) -> dict[str, Any]:
    from rollbook.config import ConfigError, load_models

    try:
        return load_models(file) if file else {}
    except ConfigError as error:
        fail(f"rollbook: {error}", Exit.FAILED)


def settings(model: str | None, sampling: list[str] | None) -> dict[str, Any]:
    """The fields of `Engine` that these options set."""
    given = {"model": model and model.strip(), "sampling": _sampling(sampling) if sampling else None}
    return {key: value for key, value in given.items() if value is not None}


def recorded(typed: list[str] | None) -> list[str] | str | None:
    """`Engine.record`, or "" to unset it."""
    from rollbook.config import Engine

    if not (named := [entry for listed in typed or () for entry in entries(listed)]):
        return "" if typed else None
    try:
        return list(Engine(record=() if named == ["none"] else tuple(named)).record or ())
    except ValueError as error:
        raise BadParameter(f"{error}.", param_hint="--record") from None


def _sampling(typed: list[str]) -> dict[str, float]:
    import msgspec

    from rollbook import config

    try:
        fields: dict[str, Any] = {}
        for listed in typed:
            if listed.lstrip().startswith("{"):
                fields |= msgspec.json.decode(listed)
                continue
            for key, _, value in (entry.partition("=") for entry in entries(listed)):
                fields[key.lower().replace("-", "_")] = _number(key, value)
        return msgspec.convert(fields, config.Sampling, strict=False).given()
    except ValueError as error:
        known = ", ".join(config.Sampling.__struct_fields__)
        raise BadParameter(
            f"{error}. Write KEY=NUMBER for any of {known}.", param_hint="--sampling"
        ) from None


def _number(key: str, text: str) -> float:
    try:
        return float(text)
    except ValueError:
        raise ValueError(f"{key!r} has no number") from None
