"""The manual names only what exists, and the reference leaves nothing out."""

import inspect
import re

import pytest

from rollbook import AsyncRollbook
from rollbook.config import Config, Disk, Engine, Sampling
from tests.docs.pages import MANUAL, ROOT, inline
from tests.operations.support import COMMANDS, options


def quoted(page):
    return [each.content for each in inline(page, "code_inline")]


@pytest.mark.parametrize("page", MANUAL)
def test_the_commands_and_options_in_its_text_exist(page):
    for text in quoted(page):
        if found := re.match(r"rollbook ([a-z][a-z-]*)( [a-z]+)?", text):
            names = [name for name in COMMANDS if name in (found[1], found[0].removeprefix("rollbook "))]
            names = names or [name for name in COMMANDS if f"rollbook {name}".startswith(f"{text} ")]
            assert names, text
            assert set(re.findall(r" (--[a-z-]+)", text)) <= options(names[0]) | {"--help"}, text


@pytest.mark.parametrize("page", MANUAL)
def test_the_source_files_in_its_text_exist(page):
    for text in quoted(page):
        if re.fullmatch(r"[\w/]+/\w+\.py", text):
            assert any((ROOT / folder / text).exists() for folder in (".", "src/rollbook", "tests")), text


def test_every_command_is_listed():
    listed = quoted("docs/reference/commands.md")
    assert [
        name for name in COMMANDS if not {f"rollbook {name}", f"rollbook {name.split()[0]}"} & {*listed}
    ] == []


def test_every_setting_is_listed():
    keys = {*Config.__struct_fields__, *Engine.__struct_fields__, *Disk.__struct_fields__}
    keys |= {*Sampling.__struct_fields__}
    flags = options("up") - {"--json"}
    assert (keys | flags) - {text.strip("[]") for text in quoted("docs/reference/configuration.md")} == set()


def test_every_method_is_listed_with_arguments_that_it_has():
    listed = dict(
        re.findall(r"^(?:Rollbook\.)?([a-z_]+)\((.*)\)$", "\n".join(quoted("docs/reference/python.md")), re.M)
    )
    methods = {name: each for name, each in inspect.getmembers(AsyncRollbook, callable) if name[0] != "_"}
    assert listed.keys() == methods.keys()
    for name, arguments in listed.items():
        if '"' not in arguments:
            assert set(re.findall(r"\w+", arguments)) <= set(inspect.signature(methods[name]).parameters), (
                name
            )
