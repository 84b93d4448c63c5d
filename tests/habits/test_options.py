"""Options as people type them work, or are refused in a sentence."""

import os
import subprocess

import pytest
from typer.testing import CliRunner

from rollbook.cli.main import app
from rollbook.config import Host, Sampling, load
from tests.support.cluster import ROLLBOOK

A, B = "http://gpu0:8000/v1", "https://gpu1/v1"


@pytest.fixture
def init(tmp_path):
    def run(*options, host="a", upstream=A):
        path = tmp_path / "rollbook.toml"
        options = ["--config", str(path), "--host", host, "--upstream", upstream, *options]
        result = CliRunner().invoke(app, ["init", *options])
        return result.output if result.exit_code else load(path)

    return run


@pytest.mark.parametrize(
    "typed, meant",
    [
        ("http://gpu0:8000", [A]),
        (" http://gpu0:8000/ ", [A]),
        ("http://gpu0:8000/V1/", [A]),
        ("http://gpu0:8000/v1/chat/completions", [A]),
        ("http://gpu0:8000/v1/models", [A]),
        (f"{A},{B}", [A, B]),
        (f"{A}, https://gpu1,", [A, B]),
        (f"{A} {B}", [A, B]),
        (f"{A},http://me:a,b@[::1]:80", [A, "http://me:a,b@[::1]:80/v1"]),
        ("http://gateway/team/openai", ["http://gateway/team/openai"]),
    ],
)
def test_model_servers(init, typed, meant):
    assert init(upstream=typed).upstreams == meant


@pytest.mark.parametrize(
    "typed, meant",
    [
        ("a b, c", [Host("a"), Host("b"), Host("c")]),
        ("127.0.0.1:30200", [Host("127.0.0.1", port=30200)]),
        ("a = 10.0.0.1:9000", [Host("a", "10.0.0.1", 9000)]),
        ("a=[fd00::1]:9000,b=fd00::2", [Host("a", "fd00::1", 9000), Host("b", "fd00::2")]),
    ],
)
def test_hosts(init, typed, meant):
    assert init(host=typed).hosts == meant


@pytest.mark.parametrize("typed", ["http://a", "root@a", "a:port", "=10.0.0.1"])
def test_what_is_not_a_host(init, typed):
    assert "Write NAME, NAME=ADDRESS or NAME=ADDRESS:PORT." in init(host=typed)


@pytest.mark.parametrize(
    "typed",
    [
        ["temperature=.5,top_k=20"],
        ["Temperature = 0.5 top-k=20"],
        ["temperature=0.5", "top_k=20"],
        ['{"temperature": 0.5, "top_k": 20}'],
    ],
)
def test_sampling(init, typed):
    assert init(*(f"--sampling={each}" for each in typed)).engine.sampling == Sampling(0.5, top_k=20)


@pytest.mark.parametrize("typed", ["temp=1", "temperature", "temperature=0,5", "top_p=95", "min_p=nan", "{"])
def test_what_is_not_sampling(init, typed):
    assert "Write KEY=NUMBER" in init("--sampling", typed)


def test_a_tilde_that_no_shell_expanded_is_the_home_directory(tmp_path):
    options = ["--config=~/c.toml", "--dir", "~/data", "--host", "a", "--upstream", A]
    home = {"HOME": str(tmp_path / "home")}
    subprocess.run([ROLLBOOK, "init", *options], cwd=tmp_path, env=os.environ | home, check=True)
    assert load(tmp_path / "home/c.toml").dir == str(tmp_path / "home/data")
    assert os.listdir(tmp_path) == ["home"]


def test_a_tilde_in_the_environment_is_the_home_directory(scene):
    home = {"HOME": str(scene.cluster.dir.parent), "ROLLBOOK_DIR": f"~/{scene.cluster.dir.name}"}
    shown = subprocess.run([ROLLBOOK, "status", "-v"], env=os.environ | home, capture_output=True, text=True)
    assert "h0" in shown.stdout, shown.stderr


def test_a_key_with_a_space_is_refused_in_words_and_not_shown(init, monkeypatch):
    monkeypatch.setenv("ROLLBOOK_UPSTREAM_KEY", "Bearer hunter2")
    assert "no spaces" in (said := init()) and "hunter2" not in said
