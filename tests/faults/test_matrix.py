"""A few cells of the fault matrix. `rollbook drill matrix` runs them all."""

import asyncio
import json
import subprocess
import sys
from functools import partial

import pytest
from msgspec.structs import replace

from rollbook.drill import record, runner
from rollbook.drill.matrix import outage, rounds
from rollbook.drill.matrix.scenarios import LIGHT, MATRIX
from rollbook.drill.matrix.table import Case, Result
from rollbook.drill.report import Report
from rollbook.drill.scenarios import Scenario

CELLS = [
    ("kill-coordinator", "sqlite", ("committing",)),
    ("freeze-host", "etcd", ("prepared",)),
    ("old-disk", "etcd", ("preparing",)),
    ("failing-fsync", "sqlite", ("open",)),
    ("power-cut", "sqlite", ("open", "restoring")),
    ("add-host", "sqlite", ("preparing",)),
    ("kill-in-move", "etcd", ("open",)),
    ("name-racks", "etcd", ("open",)),
    ("verify", "sqlite", ()),
    ("slow-host", "etcd", ("open",)),
    ("two-hosts-old-disk", "sqlite", ()),
]


def run(case, script, settings, directory):
    fewer = replace(settings.profile, rollouts=40)
    settings = replace(settings, profile=fewer, workers=1, control=case.store, phases=case.phases)
    asyncio.run(runner.run(Scenario(case.fault, script, settings), directory, print))
    result = Result.of(case, Report.of(record.load(directory)))
    assert result.failures == []
    assert tuple(recovery.phase for recovery in result.recoveries) == case.phases


@pytest.mark.parametrize(("fault", "store", "phases"), CELLS, ids=[cell[0] for cell in CELLS])
def test_every_promise_holds(tmp_path, fault, store, phases):
    scenario = MATRIX[fault].scenario
    run(Case(fault, store, phases, 0), scenario.script, scenario.settings, tmp_path)


def test_a_pause_ends_while_the_control_store_is_down(tmp_path):
    script = partial(rounds.play_rounds, partial(outage.store_down, rounds.PAUSE_LIMIT_S + 8))
    run(Case("store-down", "sqlite", ("prepared",), 0), script, LIGHT, tmp_path)


def matrix(*arguments):
    command = [sys.executable, "-m", "rollbook", "drill", "matrix", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True)


def test_the_command_prints_a_row_for_each_case(tmp_path):
    done = matrix("kill-keeper", "--control=sqlite", "--phase=prepared", "--out", tmp_path)
    assert done.returncode == 0, done.stdout + done.stderr
    assert done.stdout.splitlines()[1].split()[:3] == ["kill-keeper", "sqlite", "prepared"]
    (result,) = json.loads((tmp_path / "matrix.json").read_text())["results"]
    assert result["replies"] > 0


def test_mistakes_are_named():
    assert "There are: kill-worker" in matrix("kill").stderr
    assert "There are: open, preparing" in matrix("--phase=closed").stderr
    assert "do not apply to sqlite" in matrix("freeze-store", "--control=sqlite").stderr
