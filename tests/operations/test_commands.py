"""What every command owes its user. A new command is held to this without being listed here."""

import json
import re
import shlex
import socket
import subprocess
import sys
from pathlib import Path

import pytest
from typer.testing import CliRunner

from rollbook.cli import output
from rollbook.cli.main import app
from tests.operations.support import COMMANDS, options
from tests.support.cluster import ROLLBOOK
from tests.support.ports import port_block

HEAVY = {"aiohttp", "asyncio", "cryptography", "msgspec", "numpy", "obstore", "pyarrow", "rich", "uvloop"}
OWN_PROGRESS = {"export", "verify"}


def examples(name):
    """The arguments of each example that runs this command, up to any pipe or redirection."""
    shown = re.split(r"Examples?:", COMMANDS[name].help or "")[1:]
    found = re.findall(rf"rollbook {name}\b(.*?)(?: [|>#&].*)?$", "".join(shown), re.MULTILINE)
    return [shlex.split(arguments) for arguments in found]


ASK_A_CLUSTER = [name for name in COMMANDS if {"--url", "--timeout"} <= options(name) and name != "doctor"]


@pytest.mark.parametrize("name", COMMANDS)
def test_it_takes_json(name):
    assert "--json" in options(name), "Add `as_json: Json = False`, and print results with `print_json`."


@pytest.mark.parametrize("name", COMMANDS)
def test_its_help_has_examples_that_parse(name):
    assert examples(name), f"End its docstring with `\\b`, `Example:` and a line `rollbook {name} ...`."
    for arguments in examples(name):
        COMMANDS[name].make_context(name, arguments)


@pytest.mark.parametrize("name", COMMANDS)
def test_bad_usage_exits_with_2(name):
    result = CliRunner().invoke(app, [*name.split(), "--no-such-option"])
    assert (result.exit_code, result.stdout) == (2, "") and "--no-such-option" in result.stderr


@pytest.mark.parametrize("name", ASK_A_CLUSTER)
def test_a_silent_cluster_brings_signs_of_life_and_then_exit_code_4(name, monkeypatch, tmp_path):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(output, "FIRST_SIGN_S", 0)
    monkeypatch.setattr("signal.signal", lambda *_: None)
    arguments = re.sub(r"--(dir|config|url|timeout) \S+", "", shlex.join(examples(name)[0]))
    with socket.create_server(("127.0.0.1", 0)) as silent:
        where = ["--url", f"127.0.0.1:{silent.getsockname()[1]}", "--timeout", "0.2", "--json"]
        result = CliRunner().invoke(
            app, [*name.split(), *shlex.split(arguments), *where], env={"ROLLBOOK_TOKEN": "x" * 16}
        )
    assert (result.exit_code, result.stdout) == (4, ""), f"Reach the cluster with `Target`. {result.stderr}"
    assert name in OWN_PROGRESS or "s so far)" in result.stderr


def test_starting_imports_nothing_heavy():
    code = "import sys, rollbook.cli.main; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert not HEAVY & set(loaded), "Import it inside the command's function."


def test_json_is_all_that_goes_to_stdout(tmp_path):
    def run(*arguments):
        printed = subprocess.check_output([ROLLBOOK, *arguments, "--json"], cwd=tmp_path, text=True)
        return [json.loads(line) for line in printed.splitlines()]

    (made,) = run("init", "--host", "a,b,c", "--upstream", "http://127.0.0.1:8000/v1")
    assert made == {"config": f"{tmp_path}/rollbook.toml", "certificates": f"{tmp_path}/rollbook-tls"}
    assert "steady" in run("drill", "list")[0]
    (pruned,) = run("archive", "prune", ".", "--dry-run")
    assert (pruned["dropped"], pruned["dry_run"]) == ([], True)


def test_up_says_in_json_when_it_is_ready(tmp_path):
    with port_block() as port:
        command = [ROLLBOOK, "up", "--dir", tmp_path / "run", "--port", str(port), "--hosts", "1", "--json"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as up:
            try:
                ready = next(event["ready"] for event in map(json.loads, up.stdout) if "ready" in event)
                assert json.loads(Path(ready).read_text())["hosts"][0]["name"] == "h0"
            finally:
                up.terminate()
    assert up.returncode == 0
