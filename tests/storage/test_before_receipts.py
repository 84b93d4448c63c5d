"""What was stored in frame format 10 and archive format 9 gives the samples that it gave then."""

import json

from tests.storage.before_proofs import unpack, views
from tests.storage.before_receipts import STORED


def test_checkpoints_archives_and_ended_rollouts_give_the_samples_that_they_gave(tmp_path):
    stored = json.loads((unpack(STORED, tmp_path) / "samples.json").read_text())
    assert all(stored.values())
    assert views(tmp_path) == stored
