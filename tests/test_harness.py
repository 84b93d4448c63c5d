"""The test run itself ends, however it was started and whatever a test waits for."""

import ast
import asyncio
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import aiohttp
import pytest
from aiohttp import web

from tests.support.steady_clock import steadily
from tests.support.threaded import serving
from tests.support.tools import missing
from tests.support.waiting import PATIENCE_S


def run(folder, source, **options):
    shutil.copy(Path(__file__).with_name("conftest.py"), folder)
    (folder / "test_inner.py").write_text(source)
    command = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider"]
    options["env"] = os.environ | {"PYTHONPATH": str(Path(__file__).parent.parent)}  # For its plugins.
    return subprocess.run(command, cwd=folder, capture_output=True, text=True, timeout=PATIENCE_S, **options)


def test_a_tests_process_can_be_interrupted_though_the_run_ignores_that(tmp_path):
    source = """
import signal, subprocess
def test_it():
    child = subprocess.Popen(["sleep", "5"])
    child.send_signal(signal.SIGINT)
    assert child.wait() == -signal.SIGINT
"""
    result = run(tmp_path, source, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_IGN))
    assert result.returncode == 0, result.stdout


def test_waits_after_a_timeout_are_ended_too(tmp_path):
    source = """
import time, pytest
@pytest.fixture
def stuck():
    yield
    time.sleep(3600)
@pytest.mark.timeout(0.2)
def test_it(stuck):
    try:
        time.sleep(3600)
    finally:
        time.sleep(3600)
"""
    assert "1 failed, 1 error" in run(tmp_path, source).stdout


@pytest.mark.parametrize(("ci", "outcome"), [("true", pytest.fail), ("", pytest.skip)])
def test_a_missing_tool_fails_only_in_ci(monkeypatch, ci, outcome):
    monkeypatch.setitem(os.environ, "CI", ci)
    with pytest.raises((pytest.fail.Exception, pytest.skip.Exception)) as raised:
        missing("No such tool.")
    assert raised.type is outcome.Exception


def test_nothing_imports_a_test_file():
    """What two of them share goes in a module beside them."""
    importing = re.compile(r"^ *(from|import) (tests\b|\.)[\w., ]*\btest_", re.MULTILINE)
    folder = Path(__file__).parent
    own = [each for each in folder.rglob("*.py") if {".venv", "node_modules"}.isdisjoint(each.parts)]
    assert own and not [each for each in own if importing.search(each.read_text())]


@steadily
async def test_the_steady_clock_counts_waits_and_no_work():
    async def answer(_):
        time.sleep(0.1)  # As if this thread were starved.
        await asyncio.sleep(2)
        await asyncio.to_thread(time.sleep, 0.1)
        return web.Response()

    (app := web.Application()).router.add_get("/", answer)
    with serving(app) as url:
        began = time.monotonic()
        async with aiohttp.request("GET", url) as response:
            assert response.status == 200
        assert time.monotonic() - began == pytest.approx(2, abs=0.05)


def test_every_expected_failure_is_strict_and_names_its_exception():
    """Otherwise a test that is merely broken, or that has come to pass, would go on as a known bug."""
    loose = []
    for folder, folders, files in os.walk(Path(__file__).parent):
        folders[:] = [name for name in folders if name not in (".venv", "node_modules")]
        for file in (Path(folder, name) for name in files if name.endswith(".py")):
            loose += [f"{file}:{line}" for line in loose_marks(file.read_text())]
    assert loose == []


def loose_marks(source):
    nodes = list(ast.walk(ast.parse(source))) if "xfail" in source else []
    sound = set()
    for call in (node for node in nodes if isinstance(node, ast.Call)):
        given = {each.arg: ast.unparse(each.value) for each in call.keywords}
        named = not {"None", "Exception", "BaseException"} & {
            *re.findall(r"[\w.]+", given.get("raises", "None"))
        }
        if given.get("strict") == "True" and named and "run" not in given:
            sound.add(call.func)
    marks = (node for node in nodes if "xfail" in (getattr(node, "attr", None), getattr(node, "id", None)))
    return [node.lineno for node in marks if node not in sound]


@pytest.mark.parametrize(
    ("mark", "loose"),
    [
        ("pytest.mark.xfail(strict=True, raises=(KeyError, AssertionError))", False),
        ("pytest.mark.xfail", True),
        ("pytest.xfail('why')", True),
        ("xfail(strict=True)", True),
        ("pytest.mark.xfail(raises=KeyError)", True),
        ("pytest.mark.xfail(strict=False, raises=KeyError)", True),
        ("pytest.mark.xfail(strict=True, raises=Exception)", True),
        ("pytest.mark.xfail(strict=True, raises=KeyError, run=False)", True),
    ],
)
def test_a_loose_mark_is_found_however_it_is_written(mark, loose):
    assert loose_marks(mark) == [1] * loose
