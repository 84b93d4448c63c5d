"""The engine's settings, from `rollbook up` to the stub that it starts."""

import subprocess

import msgspec
import pytest

from rollbook.config import ConfigError, Engine
from rollbook.host.local_config import CONFIG_NAME, Wishes, plan
from tests.support.cluster import ROLLBOOK, running_cluster
from tests.support.http import Exchange, fetch
from tests.support.scene import Scene
from tests.support.waiting import until


def test_settings_are_kept_until_they_are_changed_or_taken_away(tmp_path):
    first = plan(tmp_path, Wishes(engine={"tokenizer": "a/b", "api_key": "sk-1", "routed_experts": True}))
    (tmp_path / CONFIG_NAME).write_bytes(msgspec.toml.encode(first.config))
    assert plan(tmp_path, Wishes()).config.engine == first.config.engine
    changed = plan(tmp_path, Wishes(engine={"tokenizer": "", "routed_experts": False}))
    assert changed.config.engine == Engine(api_key="sk-1")


@pytest.mark.parametrize(
    "engine, complaint",
    [
        ({"renderer": "qwen3"}, "needs `tokenizer`"),
        ({"api_key": "sk\n1"}, "api_key"),
        ({"api_key": "k"}, "both"),
    ],
)
def test_settings_that_cannot_work_are_refused(tmp_path, engine, complaint):
    with pytest.raises(ConfigError, match=complaint):
        plan(tmp_path, Wishes(upstreams=("http://me:pw@127.0.0.1/v1",), engine=engine))


def test_a_bad_tokenizer_stops_up_before_anything_starts(tmp_path):
    command = [ROLLBOOK, "up", "--dir", tmp_path / "run", "--tokenizer", tmp_path]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 1 and "Cannot use the tokenizer" in result.stderr
    assert not (tmp_path / "run" / CONFIG_NAME).exists()


def test_a_pause_reaches_every_process_of_the_stub(tmp_path):
    options = ["--routed-experts", "--stub-args", "--engine sglang --processes 3"]
    with running_cluster(tmp_path / "run", hosts=1, workers=1, options=options) as cluster:
        agent = Scene(cluster, None).agent()
        call = agent.turn()
        assert agent.rows("?include=routed_experts")[call]["routed_experts"]["dtype"] == "int32"

        stub = f"http://127.0.0.1:{int(cluster.workers[0].rpartition(':')[2]) + 999}"
        body = {"messages": agent.messages, "stub": {"latency_s": 86_400}}
        endless = [Exchange("POST", f"{stub}/v1/chat/completions", body) for _ in range(12)]
        until(lambda: fetch("GET", f"{stub}/stats").json["generating"] == 12, "the generations")
        fetch("POST", f"{stub}/pause_generation").ok()
        assert {each.answer().json["choices"][0]["finish_reason"] for each in endless} == {"abort"}
