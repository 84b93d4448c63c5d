"""What was stored before replies needed a proof gives the samples that it gave then."""

import json

import pytest

from tests.storage.before_proofs import STORED, unpack, up, view, views


@pytest.fixture
def root(tmp_path):
    return unpack(STORED, tmp_path)


def test_old_checkpoints_archives_and_ended_rollouts_give_the_samples_that_they_gave(root):
    stored = (root / "samples.json").read_text()
    assert all(word in stored for word in ("left_behind", "superseded", "unproven", "socket", "acked"))
    assert views(root) == json.loads(stored)


def test_a_rollout_that_was_live_at_the_upgrade_keeps_just_its_quoted_and_acked_replies(root):
    def proofs(samples):
        return {call: proof for _, spans, *_ in samples for call, trained, proof in spans if trained}

    with up(root / "run") as book:
        before = view(book, state="live")
        for rollout in before:
            book.cancel(rollout, one_agent=True)
        after = view(book, state="cancelled")
    assert before
    for rollout, samples in before.items():
        proven = {call for call, proof in proofs(samples).items() if proof != "socket"}
        assert proofs(after.get(rollout, [])).keys() == proven
