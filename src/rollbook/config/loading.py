"""Reading the TOML file, and saying in words what is wrong with it."""

import re
from difflib import get_close_matches
from os.path import expanduser
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from rollbook.config.cluster import HOST_NAME_RULE, RACK_NAME_RULE, Config, ConfigError, Disk, Host, Retention
from rollbook.config.models import Engine, Model, ModelName, Sampling
from rollbook.system import paths

T = TypeVar("T")
E = TypeVar("E", bound="Engine")


def load(path: Path) -> Config:
    """Paths in the file are relative to it, so that a start from another folder finds the same data."""
    config = _decoded(path, Config)

    def anchored(name: str) -> str:
        return str(path.absolute().parent / expanduser(name))

    hosts = [replace(host, dir=host.dir and anchored(host.dir)) for host in config.hosts]
    sqlite = config.sqlite and anchored(config.sqlite)
    for key in ("certificates", "https_certificates", "etcd_certificates"):
        if folder := getattr(config, key):
            config = replace(config, **{key: anchored(folder)})
    if config.archive and "://" not in config.archive:
        config = replace(config, archive=anchored(config.archive))
    models = {name: _with_tokenizer(table, path) for name, table in config.models.items()}
    config = replace(config, engine=_with_tokenizer(config.engine, path), models=models)
    return replace(config, hosts=hosts, dir=anchored(config.dir), sqlite=sqlite)


class _Tables(Struct, forbid_unknown_fields=True):
    models: Annotated[dict[ModelName, Model], Meta(min_length=1)]


def load_models(path: Path) -> dict[str, Model]:
    """From a file that has only [models.NAME] tables."""
    return {name: _with_tokenizer(table, path) for name, table in _decoded(path, _Tables).models.items()}


def _decoded(path: Path, kind: type[T]) -> T:
    try:
        text = path.read_text(encoding="utf-8-sig")
        return msgspec.toml.decode(text, type=kind)
    except (OSError, UnicodeError) as error:
        raise ConfigError(f"{path}: {error}") from error
    except msgspec.MsgspecError as error:
        misplaced = (
            kind is _Tables and "$.models" not in str(error) and isinstance(error, msgspec.ValidationError)
        )
        hint = ". This file takes only [models.NAME] tables." if misplaced else _hint(error, text)
        raise ConfigError(f"{path}: {in_words(error)}{hint}") from error


def _with_tokenizer(engine: E, path: Path) -> E:
    """A tokenizer's folder is relative to the file."""
    folder = path.absolute().parent / expanduser(engine.tokenizer or "")
    try:
        return (
            replace(engine, tokenizer=str(folder))
            if engine.tokenizer and paths.is_directory(folder)
            else engine
        )
    except OSError as error:
        raise ConfigError(f"{path}: {error}") from error


def in_words(error: Exception) -> str:
    """msgspec's message, with a sentence in place of any regular expression."""
    if "matching regex" not in str(error):
        return str(error)
    if "api_key" in str(error):
        return "The model servers' `api_key` may have only visible ASCII characters, and no spaces"
    rule = RACK_NAME_RULE if ".rack" in str(error) else HOST_NAME_RULE
    return f"{rule[:-1]} -{str(error).rpartition(' -')[2]}"


def _hint(error: Exception, text: str) -> str:
    """The key on the line that TOML complains of, or the key that was meant. No value: it may be a secret."""
    if at := re.search(r"at line (\d+)|at end of document", str(error)):
        lines = text.split("\n")[: int(at[1]) if at[1] else None]
        keys = re.findall(r"^[ \t]*([\w.-]+)[ \t]*[=:]", "\n".join(lines), re.MULTILINE)
        return f", in or after `{keys[-1]}`" if keys else ""
    if unknown := re.search(r"unknown field `(.*?)`", str(error)):
        known = dict.fromkeys(Host.__struct_fields__, " in one of the `hosts`")
        known |= dict.fromkeys(Model.__struct_fields__, " under [models.NAME]")
        known |= dict.fromkeys(Engine.__struct_fields__, " under [engine]")
        known |= dict.fromkeys(Sampling.__struct_fields__, " under [engine.sampling]")
        known |= dict.fromkeys(Disk.__struct_fields__, " under [disk]")
        known |= dict.fromkeys(Retention.__struct_fields__, " under [retention]")
        known |= dict.fromkeys(Config.__struct_fields__, " before the first [table]")
        for key in get_close_matches(unknown[1].lower(), known, n=1):
            return f". Did you mean `{key}`{known[key] if key == unknown[1] else ''}?"
    return ""
