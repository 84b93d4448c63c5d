"""Runs the manual. docs/contributing.md says how to mark a block that cannot run here."""

import ast
import json
import re
import shlex
import subprocess
import tomllib

import msgspec
import pytest

from rollbook.config import Config
from tests.docs.pages import MANUAL, ROOT, blocks
from tests.docs.session import Session
from tests.operations.support import COMMANDS

BLOCKS = [block for page in MANUAL for block in blocks(page)]
PROGRAMS = ("sh", "console", "python")


def runs(block):
    return block.language in PROGRAMS and not block.not_run


@pytest.mark.parametrize("page", [page for page in MANUAL if any(map(runs, blocks(page)))])
def test_a_reader_can_follow_the_page(page, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    code = "".join(block.code for block in blocks(page) if runs(block))
    if "import datasets" in code:
        monkeypatch.setattr("datasets.config.HF_HUB_OFFLINE", True)
        monkeypatch.setattr("datasets.config.HF_DATASETS_CACHE", tmp_path)
    with Session(tmp_path) as session:
        if "s3://" in code:
            session.start_s3()
        if re.search(r"\brun1\b|\bbook\.", code) and "rollbook up --dir run1" not in code:
            session.start_run()
        for block in blocks(page):
            if not block.not_run:
                print(block.place)
                session.follow(block)


def check_shell(block):
    subprocess.run(["bash", "-n"], input="\n".join(block.commands), text=True, check=True)
    for line in block.commands:
        if found := re.match(r"(?:uv run )?rollbook ([^|&>#]*)", line):
            words = shlex.split(found[1])
            name = words[0] if words[0] in COMMANDS else " ".join(words[:2])
            COMMANDS[name].make_context(name, words[len(name.split()) :])
        for path in re.findall(r"(?<![\w/])(?:benchmarks|deploy|examples|scripts|tests)/[\w./-]+", line):
            assert (ROOT / path.rstrip(".")).exists()
        for module in re.findall(r"-m (tests[\w.]+)", line):
            assert (ROOT / module.replace(".", "/")).with_suffix(".py").exists()


CHECKS = {
    "sh": check_shell,
    "console": check_shell,
    "python": lambda block: ast.parse(block.code),
    "json": lambda block: json.loads(block.code),
    "toml": lambda block: msgspec.convert(tomllib.loads(block.code.replace("SECRET", "s" * 16)), Config),
}


@pytest.mark.parametrize(
    "block",
    [block for block in BLOCKS if not runs(block) and block.language != "text"],
    ids=lambda block: f"{block.place}, as {block.not_run or 'it is data'}",
)
def test_a_block_that_is_not_run_is_well_formed(block):
    if block.language == "js":
        assert block.not_run == "tests/clients runs it"
    else:
        assert block.language in CHECKS, "Fence it, and name its language. Output and drawings are `text`."
        CHECKS[block.language](block)
