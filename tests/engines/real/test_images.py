"""Images on a real vLLM, with SmolVLM-256M-Instruct. For the test of TRL, run scripts/test-trainers first."""

import json
import shutil
import struct
import zlib
from base64 import b64encode
from pathlib import Path

import pytest
from huggingface_hub import snapshot_download

from rollbook import Rollbook
from tests.engines.real.kept import VLLMS_MASKS
from tests.engines.real.servers import running
from tests.engines.real.support import MARKS
from tests.support.cluster import running_cluster
from tests.support.http import bearer, fetch
from tests.trainers.jobs import PROGRAMS, Job

pytestmark = [*MARKS, pytest.mark.xdist_group("images")]
SIDE = 512
"""An image is then one tile. The model's own setting would make 17."""


def sized(folder, side):
    files = snapshot_download(
        "HuggingFaceTB/SmolVLM-256M-Instruct",
        allow_patterns=["*.json", "*.safetensors"],
        ignore_patterns="onnx/*",
    )
    shutil.copytree(files, folder, copy_function=lambda file, to: Path(to).symlink_to(file))
    settings = json.loads((file := folder / "preprocessor_config.json").read_text())
    file.unlink()
    file.write_text(json.dumps(settings | {"size": {"longest_edge": side}}))
    return folder


@pytest.fixture(scope="module", params=[0, 5], ids=["plain", "masks"])
def top_k(request):
    return request.param


@pytest.fixture(scope="module")
def server(tmp_path_factory, top_k):
    folder = tmp_path_factory.mktemp("images")
    options = (
        *(VLLMS_MASKS if top_k else ["--enable-scale-out"]),
        "--max-model-len=2048",
        '--limit-mm-per-prompt={"image":3}',
    )
    with running(
        folder, "vllm", *options, "--skip-mm-profiling", model=sized(folder / "model", SIDE)
    ) as root:
        yield root, folder / "model"


def test_trl_scores_each_token_as_the_engine_did_and_stops_at_another_count(server, top_k, tmp_path):
    root, model = server
    with running_cluster(tmp_path / "run", hosts=1, workers=1, upstreams=[f"{root}/v1"]) as cluster:
        job = Job(tmp_path, cluster, root, "trl", 1)
        try:
            job.start("python", PROGRAMS / "trl_images.py", cluster.dir, model, top_k)
            job.wait()
            job.start(
                "python", PROGRAMS / "trl_images.py", cluster.dir, sized(tmp_path / "larger", 2 * SIDE), top_k
            )
            job.wait(status=1)
        finally:
            job.kill()
    assert "and the trainer's processor gives them" in job.log()
    rows = job.notes(0, "scored")
    assert len(rows) == 2 and all(row["images"] >= 3 and row["samples"] >= 2 for row in rows)
    for row in rows:
        assert row["trainers"] == pytest.approx(row["engines"], abs=0.02) and len(row["engines"]) >= 3


def showing(*colour):
    def chunk(data):
        return struct.pack(">I", len(data) - 4) + data + struct.pack(">I", zlib.crc32(data))

    head, pixels = (
        struct.pack(">IIBBBBB", 32, 32, 8, 2, 0, 0, 0),
        zlib.compress((b"\0" + bytes(colour) * 32) * 32),
    )
    png = b"\x89PNG\r\n\x1a\n" + b"".join(map(chunk, (b"IHDR" + head, b"IDAT" + pixels, b"IEND")))
    image = {"type": "image_url", "image_url": {"url": f"data:image/png;base64,{b64encode(png).decode()}"}}
    return {"role": "user", "content": [image, {"type": "text", "text": "What colour is this?"}]}


@pytest.mark.parametrize("token_in", [False, True], ids=["chat", "token-in"])
def test_only_token_in_mode_keeps_a_rollout_with_images_in_one_sample(server, top_k, tmp_path, token_in):
    root, model = server
    more = {"role": "user", "content": "Go on."}
    plans = {
        "first": [showing(255, 0, 0), more, showing(0, 0, 255), more],
        "later": [more, more, showing(0, 255, 0)],
    }
    options = ["--tokenizer", model, "--renderer", "template"] if token_in else []
    with running_cluster(
        tmp_path / "run", hosts=1, workers=1, upstreams=[f"{root}/v1"], options=options
    ) as cluster:
        book, replies = Rollbook.from_dir(cluster.dir), {}
        for rollout, turns in plans.items():
            messages = []
            for turn in turns:
                body = {
                    "model": "m",
                    "messages": (messages := [*messages, turn]),
                    "max_tokens": 5,
                    "temperature": 1,
                    "top_k": 1,
                }
                reply = cluster.post(f"/r/{rollout}/v1/chat/completions", **body).ok()
                messages.append({"role": "assistant", "content": reply["choices"][0]["message"]["content"]})
            book.finish(rollout, last_call=reply["id"])
            replies[rollout] = [each["content"].lower() for each in messages[1::2]]
        samples = {rollout: book.samples(rollout) for rollout in plans}
    assert "red" in replies["first"][0] and "green" in replies["later"][2]
    image = fetch("POST", f"{root}/tokenize", {"prompt": "<image>", "add_special_tokens": False}).ok()[
        "tokens"
    ]
    for rollout, images in ("first", 2), ("later", 1):
        assert (len(samples[rollout]) == 1) == token_in, [each.split for each in samples[rollout]]
        last = samples[rollout][-1]
        assert len(last.images) == images and (last.token_ids == image).sum() == 64 * images
        assert bool(last.sampling_mask) == bool(top_k)
        assert [span.restarts for span in last.spans] == [0] * len(last.spans)


@pytest.mark.parametrize("spelled", ["a word", "<end_of_utterance>", "<image>"])
def test_token_in_mode_keeps_one_sample_on_any_worker_whatever_the_text_spells(server, tmp_path, spelled):
    root, model = server
    more, quoting = (
        {"role": "user", "content": text} for text in ("Go on.", f"The file has {spelled} in it.")
    )
    (beside := showing(0, 0, 255))["content"].append({"type": "text", "text": quoting["content"]})
    options = ["--tokenizer", model, "--renderer", "template"]
    with running_cluster(
        tmp_path / "run", hosts=1, workers=2, upstreams=[f"{root}/v1"], options=options
    ) as cluster:
        book, messages = Rollbook.from_dir(cluster.dir), []
        book.start("r", max_length=2000)
        for at, turn in enumerate([showing(255, 0, 0), quoting, more, beside, more]):
            messages.append(turn)
            body = {"model": "m", "messages": messages, "max_tokens": 5, "temperature": 1, "top_k": 1}
            url = f"{book.urls[at % 2]}/r/r/v1/chat/completions"
            reply = fetch("POST", url, body, bearer(book.key("r"))).ok()
            messages.append({"role": "assistant", "content": reply["choices"][0]["message"]["content"]})
        book.finish("r", last_call=reply["id"])
        (sample,) = book.samples("r")
    (image,) = fetch("POST", f"{root}/tokenize", {"prompt": "<image>", "add_special_tokens": False}).ok()[
        "tokens"
    ]
    assert (sample.token_ids == image).sum() == 2 * 64
