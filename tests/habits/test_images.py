"""A sample comes with the images of its prompt, however it is read."""

import json
import subprocess

import pyarrow.parquet as pq
import pytest

from rollbook import Rollbook
from tests.engines.support import samples
from tests.habits.parrot import assistant, call, user
from tests.habits.support import CAT, DOG, LARGE, picture
from tests.support.cluster import ROLLBOOK


def show(agent, *urls, **fields):
    agent.messages = [*agent.messages[:-1], user([{"type": "text", "text": "Look."}, *map(picture, urls)])]
    return agent.turn(**fields)


def test_each_branch_has_its_own_and_those_that_it_shares(scene):
    agent = scene.agent()
    agent.turn()
    show(agent, CAT, DOG)
    fork = agent.snapshot()
    show(agent, CAT), agent.turn(), show(fork, "https://example.com/\ud83d.png")
    found = {len(each.calls): each for each in samples(agent.ack_all())}
    assert found[4].media == [picture(CAT), picture(DOG), picture(CAT)]
    assert found[3].media == [picture(CAT), picture(DOG), picture("https://example.com/\ufffd.png")]
    assert [span["media"] for span in found[4].spans] == [False, True, True, True]


def test_a_pruned_history_has_only_what_is_left(scene):
    agent = scene.agent()
    show(agent, CAT)
    agent.messages[0] = user("[An image was here.]")
    show(agent, DOG)
    assert [each.media for each in samples(agent.ack_all())] == [[picture(CAT)], [picture(DOG)]]


def test_images_of_other_dialects_and_of_tools(scene):
    agent = scene.agent(max_tokens=999)
    source = {"type": "base64", "media_type": "image/png", "data": "Y2F0"}
    result = {"type": "tool_result", "tool_use_id": "a", "content": [{"type": "image", "source": source}]}
    used = {"type": "tool_use", "id": "a", "name": "look", "input": {}}
    first = call(agent, "messages", messages=[user("Go."), assistant([used]), user([result])]).ok()
    shown = user([{"type": "input_image", "image_url": DOG}])
    call(agent, "responses", previous_response_id=first["id"], input=[shown]).ok()
    assert [each.media for each in samples(agent.ack_all())] == [[picture(CAT), picture(DOG)]]


@pytest.mark.parametrize("suffix", ["parquet", "jsonl"])
def test_following_and_an_archives_export(scene, tmp_path, suffix):
    agent, book = scene.agent(), Rollbook.from_dir(scene.cluster.dir)
    show(agent, LARGE)
    book.finish(agent.rollout, last_call=show(agent, DOG))
    [[sample]] = [each.samples for each in book.follow(wait=False) if each.rollout == agent.rollout]
    assert sample.images == [LARGE, DOG] and sample.nbytes > len(LARGE)

    book.save(scene.checkpoint().take().name, tmp_path / "archive")
    file = tmp_path / f"samples.{suffix}"
    subprocess.run([ROLLBOOK, "export", file, "--archive", tmp_path / "archive"], check=True)
    lines = suffix == "jsonl"
    rows = map(json.loads, file.read_bytes().splitlines()) if lines else pq.read_table(file).to_pylist()
    assert [json.loads(row["media"]) for row in rows if row["rollout"] == agent.rollout] == [sample.media]
