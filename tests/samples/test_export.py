"""`rollbook export`, read back with the `datasets` library."""

import asyncio
import json
import math
import os
import signal
import subprocess
import sys
from pathlib import Path

import pyarrow.parquet as pq
import pytest
from aiohttp import web
from typer.testing import CliRunner

from rollbook import Rollbook
from rollbook.cli.main import app
from rollbook.client import export as files
from rollbook.client.export import GROUP_TOKENS, SAMPLES, read
from tests.support.cluster import ROLLBOOK, running_cluster
from tests.support.scene import Scene
from tests.support.threaded import serving
from tests.support.upstream import running_upstream
from tests.support.waiting import PATIENCE_S

FORMATS = pytest.mark.parametrize("suffix", ["parquet", "jsonl"])
SAMPLE = {
    "rollout": "r",
    "state": "live",
    "metadata": {},
    "calls": ["c"],
    "token_ids": [1, 2**32 - 1],
    "loss_mask": [0, 1],
    "logprobs": [0.0, -1.5],
    "spans": [{"call": "c", "start": 1, "end": 2, "trained": True, "weight_version": None}],
    "weight_versions": [],
    "split": {"reason": "root", "call": "c"},
    "left_out": [],
}


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    """Three rollouts, of which one is finished at the checkpoint and two are now."""
    directory = tmp_path_factory.mktemp("export") / "run"
    with (
        running_upstream() as upstream,
        running_cluster(directory, workers=1, upstreams=[upstream.url]) as cluster,
    ):
        scene = Scene(cluster, upstream)
        agents = scene.agents(3)
        for agent in agents:
            agent.turn()
            agent.tell("ack", call=agent.turn()).ok()
        agents[0].tell("finish", metadata={"reward": 1}).ok()
        checkpoint = scene.checkpoint().take()
        agents[1].ask(stub={"status": 400})
        agents[1].tell("finish", last_call=agents[1].turn(), metadata=["another", {"shape": "é"}]).ok()
        yield cluster.dir, checkpoint.name


@pytest.fixture
def load(tmp_path_factory, monkeypatch):
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")  # Otherwise it reports each load to the hub.
    monkeypatch.setenv("HF_DATASETS_OFFLINE", "1")
    import datasets

    def load(file):
        kind, cache = (
            "parquet" if file.suffix == ".parquet" else "json",
            str(tmp_path_factory.mktemp("cache")),
        )
        return datasets.load_dataset(kind, data_files=str(file), split="train", cache_dir=cache).to_list()

    monkeypatch.setattr(datasets.config, "HF_HUB_OFFLINE", True)
    return load


def export(file, *options, status=0):
    done = subprocess.run([ROLLBOOK, "export", file, *options], capture_output=True, text=True)
    assert done.returncode == status, done.stderr
    return done


def listing(lines, *, end=True, stall=False):
    """A worker that answers with these samples."""

    async def answer(request):
        response = web.StreamResponse()
        await response.prepare(request)
        for line in [*lines, *[{"end": True, "count": len(lines)}] * end]:
            await response.write(json.dumps(line).encode() + b"\n")
        while stall:
            await asyncio.sleep(0.01)
            await response.write(b"\n")
        return response

    app = web.Application()
    app.router.add_get("/v1/samples", answer)
    return serving(app)


@pytest.fixture(autouse=True)
def token(monkeypatch):
    monkeypatch.setenv("ROLLBOOK_TOKEN", "secret")


@FORMATS
def test_datasets_loads_the_samples_of_a_run_and_of_a_checkpoint(run, load, tmp_path, suffix):
    directory, name = run
    book = Rollbook.from_dir(directory)
    for n, (options, expected, calls) in enumerate(
        [
            ([], book.all_samples(), [2, 2, 3]),
            (["--finished"], book.all_samples(state="finished"), [2, 3]),
            (["--checkpoint", name], book.all_samples(checkpoint=name), [2, 2, 2]),
            (["--checkpoint", name, "--finished"], book.all_samples(checkpoint=name, state="finished"), [2]),
        ]
    ):
        file = tmp_path / f"{n}.{suffix}"
        done = export(file, "--dir", directory, *options)
        assert f"{len(calls)} samples of {len(calls)} rollouts" in done.stdout and "Exporting" in done.stderr
        rows = load(file)
        assert sorted(len(row["calls"]) for row in rows) == calls
        for row, sample in zip(rows, expected, strict=True):
            assert (row["rollout"], row["state"], row["calls"]) == (
                sample.rollout,
                sample.state,
                sample.calls,
            )
            assert json.loads(row["metadata"]) == sample.metadata
            for column in "token_ids", "loss_mask", "logprobs":
                assert row[column] == getattr(sample, column).tolist()


@FORMATS
def test_datasets_loads_calls_of_every_fate(run, load, tmp_path, suffix):
    directory, name = run
    export(file := tmp_path / f"calls.{suffix}", "--dir", directory, "--calls")
    rows = load(file)
    assert sorted(row["fate"] for row in rows) == ["abandoned"] + ["delivered"] * 7
    for row, call in zip(rows, Rollbook.from_dir(directory).calls(reply=True, tokens=True), strict=True):
        assert (row["id"], row["parent_id"] or None, json.loads(row["reply"])) == (
            call.id,
            call.parent.id,
            call.reply,
        )
        for column in "prompt_token_ids", "token_ids", "logprobs":
            assert row[column] == getattr(call, column)
    export(file, "--dir", directory, "--calls", "--checkpoint", name, "--force")
    assert [row["kind"] for row in load(file)] == ["delivered"] * 6


@FORMATS
@pytest.mark.parametrize("count", [0, 2])
def test_read_keeps_a_text_that_looks_like_a_date_and_takes_no_rows(tmp_path, suffix, count):
    dated = SAMPLE | {
        "rollout": "2026-10-01",
        "spans": [SAMPLE["spans"][0] | {"weight_version": "2026-10-02"}],
    }
    with listing([dated] * count) as url:
        export(file := tmp_path / f"out.{suffix}", "--url", url)
    table = read(file)
    found = [(row["rollout"], row["spans"][0]["weight_version"]) for row in table.to_pylist()]
    assert (table.column_names, found) == (SAMPLES.names, [("2026-10-01", "2026-10-02")] * count)


@FORMATS
def test_values_that_first_appear_late_in_a_large_file_load_too(load, tmp_path, suffix):
    """`datasets` guesses the types of JSON from its first 10 MB."""
    length = GROUP_TOKENS // 4
    large = SAMPLE | {"token_ids": [150_000] * length, "loss_mask": [0] * length, "logprobs": [0.0] * length}
    told = {"proof": "acked", "finish_reason": "length", "model": "m", "media": True, "restarts": 2}
    odd = SAMPLE | {
        "metadata": {"note": "\ud83d"},
        "logprobs": [0.0, -math.inf],
        "spans": [SAMPLE["spans"][0] | {"weight_version": "3", "sampling": {"top_k": 5}} | told],
        "left_out": [{"call": "d", "reason": "owed"}],
    }
    with listing([large] * 5 + [odd]) as url:
        export(file := tmp_path / f"out.{suffix}", "--url", url)
    *_, last = load(file)
    odd["spans"][0]["sampling"] = '{"top_k": 5}'
    if suffix == "jsonl":
        odd["logprobs"] = [0.0, -sys.float_info.max]
    assert [last[column] for column in ("token_ids", "logprobs", "spans")] == [
        odd[column] for column in ("token_ids", "logprobs", "spans")
    ]
    assert [json.loads(last[column]) for column in ("metadata", "left_out")] == [
        odd["metadata"],
        odd["left_out"],
    ]
    assert suffix == "jsonl" or pq.ParquetFile(file).num_row_groups == 2


@FORMATS
def test_a_listing_that_breaks_off_leaves_the_old_file_alone(tmp_path, suffix):
    (file := tmp_path / f"out.{suffix}").write_text("old")
    with listing([SAMPLE], end=False) as url:
        assert "--force" in export(file, "--url", url, status=2).stderr
        assert "broke off" in export(file, "--url", url, "--force", status=4).stderr
    assert [(each.name, each.read_text()) for each in tmp_path.iterdir()] == [(file.name, "old")]


@pytest.mark.parametrize("has_links", [True, False])
def test_a_file_that_appears_during_an_export_is_not_replaced(tmp_path, monkeypatch, has_links):
    file, real = tmp_path / "out.jsonl", files.write_json_lines

    def write(*arguments):
        file.write_text("another's")
        real(*arguments)

    def no_link(*_):
        raise PermissionError

    if not has_links:
        monkeypatch.setattr(os, "link", no_link)
    monkeypatch.setattr(signal, "signal", lambda *_: None)
    with listing([SAMPLE]) as url:
        command = ["export", str(file), "--url", url]
        assert CliRunner().invoke(app, command).exit_code == 0 and len(read(file)) == 1
        file.unlink()
        monkeypatch.setattr(files, "write_json_lines", write)
        assert CliRunner().invoke(app, command).exit_code == 2
    assert [(each.name, each.read_text()) for each in tmp_path.iterdir()] == [(file.name, "another's")]


def test_an_export_ends_though_another_thread_takes_the_signal(tmp_path):
    with listing([SAMPLE], end=False, stall=True) as url:
        command = [ROLLBOOK, "export", tmp_path / "out.parquet", "--url", url]
        with subprocess.Popen(command, stderr=subprocess.PIPE) as process:
            try:
                assert process.stderr.readline().startswith(b"Exporting")
                threads = Path(f"/proc/{process.pid}/task")
                while (threads / f"{process.pid}/stat").read_text().rpartition(") ")[2][0] != "S":
                    pass
                # Linux offers a signal first to the thread whose id it is sent to.
                other = max(int(each.name) for each in threads.iterdir() if int(each.name) != process.pid)
                os.kill(other, signal.SIGTERM)
                assert process.wait(PATIENCE_S) == 128 + signal.SIGTERM
            finally:
                process.kill()


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_an_interrupted_export_leaves_nothing(tmp_path, number):
    with listing([SAMPLE], end=False, stall=True) as url:
        command = [ROLLBOOK, "export", tmp_path / "out.parquet", "--url", url]
        with subprocess.Popen(command, stderr=subprocess.PIPE) as process:
            assert process.stderr.readline().startswith(b"Exporting")
            assert [each.suffix for each in tmp_path.iterdir()] == [".partial"]
            process.send_signal(number)
            assert process.wait(PATIENCE_S) == 128 + number
    assert list(tmp_path.iterdir()) == []


def test_mistakes_are_named(run, tmp_path):
    at = ("--dir", run[0])
    assert ".parquet or .jsonl" in export(tmp_path / "out.csv", *at, status=2).stderr
    assert "No such file" in export(tmp_path / "missing" / "out.jsonl", *at, status=1).stderr
    assert "unknown_checkpoint" in export(tmp_path / "out.jsonl", *at, "--checkpoint", "no", status=1).stderr
    assert list(tmp_path.iterdir()) == []
