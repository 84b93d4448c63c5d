import json

import pytest
from typer.testing import CliRunner

from rollbook.sim.__main__ import app
from rollbook.sim.story import Story


def simulate(*arguments):
    return CliRunner().invoke(app, arguments)


def test_the_summary_is_the_same_on_one_core_and_on_two():
    results = [simulate("--seeds", "1..12", "--jobs", jobs, "--json") for jobs in "12"]
    alone, shared = (json.loads(result.stdout) for result in results)
    assert [result.exit_code for result in results] == [0, 0]
    assert (alone["seeds"], alone["failures"]) == (12, [])
    assert alone["counts"] == shared["counts"]


def test_a_failure_is_short_in_json(monkeypatch):
    async def break_down(_):
        raise ValueError("x" * 10_000)

    monkeypatch.setattr(Story, "run", break_down)
    result = simulate("--seed", "7", "--json")
    [failure] = json.loads(result.stdout)["failures"]
    assert (result.exit_code, failure["seed"], failure["check"]) == (1, 7, "exception")
    assert "ValueError" in failure["message"]
    assert len(result.stdout) < 1000


def test_a_failure_shows_its_last_steps_and_how_to_repeat_it():
    result = simulate("--seeds", "1..50", "--jobs", "1", "--plant", "one_copy_commit", "--first")
    assert result.exit_code == 1
    assert "FAILED" in result.stdout

    again = simulate(*result.stdout.rpartition("python -m rollbook.sim")[2].split())
    assert again.exit_code == 1
    assert "h0/k     starts" in again.stdout


@pytest.mark.parametrize(
    ("arguments", "advice"),
    [
        (["--seeds", "9..1"], "such as 1..1000"),
        (["--seeds", "many"], "such as 1..1000"),
        (["--plant", "weed"], "send_before_fsync"),
        (["--trace"], "needs --seed"),
    ],
)
def test_a_mistake_is_explained(arguments, advice):
    result = simulate(*arguments)
    assert result.exit_code == 2
    assert advice in result.output
