import os

import pytest

from rollbook.sim.batch import sweep
from rollbook.sim.plants import PLANTS
from rollbook.sim.run import simulate

# For each bug, a check that catches it and a seed in which it does. Any change to the protocol's timing
# deals the seeds afresh, and the test then searches on from seed 1. To save it that, put the new seed here.
CAUGHT = {
    "send_before_fsync": ("durable", 1),
    "ack_before_fsync": ("durable", 8),
    "one_copy_commit": ("durable", 1),
    "no_term_fence": ("exception", 17),
    "trusted_old_disk": ("progress", 15),
    "trusted_empty_disks": ("agreement", 15),
    "conflicting_tail_kept": ("progress", 3),
    "unsafe_voter_drop": ("progress", 516),
    "swap_before_caught_up": ("moves", 27),
    "moves_not_serialized": ("moves", 76),
    "no_worker_fence": ("progress", 3),
    "lost_send_guessed": ("exact", 16),
    "written_means_delivered": ("exact", 1),
    "no_second_probe": ("exact", 180),
    "no_second_permission": ("abandoned", 45),
    "stale_permission": ("silence", 112),
    "straggler_not_awaited": ("silence", 182),
    "retry_evicts_nothing": ("abandoned", 1),
    "replies_not_held": ("silence", 1),
    "admission_not_closed": ("exact", 4),
    "start_not_awaited": ("admission", 381),
    "vote_after_timer": ("silence", 42),
    "no_pause_timer": ("progress", 12),
    "pause_too_long": ("wait", 5),
    "lost_worker_ignored": ("guessed", 20),
    "seal_ignores_doubt": ("exact", 232),
    "late_evidence": ("error", 33),
    "no_owed_replay": ("owed", 6),
    "restore_keeps_later_calls": ("error", 5),
    "parent_guessed": ("parent", 95),
    "reply_on_a_sighting": ("durable", 1),
    "kept_seal_released": ("error", 2),
    "undecided_seal_released": ("error", 47),
    "seals_never_released": ("leak", 1),
    "no_sweep": ("leak", 12),
    "pin_ignored": ("error", 2),
    "freed_during_the_pause": ("error", 2),
    "deletion_ignores_the_pause": ("exact", 99),
    "deletion_does_nothing": ("deleted", 1),
    "restore_keeps_a_deletion": ("error", 19),
    "no_tombstone": ("deleted", 6),
    "tombstones_stay": ("leak", 1),
    "keep_last_keeps_one": ("deleted", 11),
    "shelved_endings_skipped": ("endings", 26),
    "shelved_while_open": ("exception", 3),
    "trim_ignores_memory": ("book", 1),
    "no_relocation": ("leak", 1),
    "record_keeps_old_places": ("leak", 42),
    "snapshot_omits_open_calls": ("book", 3),
    "index_keeps_old_keys": ("exception", 1),
    "unconfirmed_trim": ("book", 1),
    "old_index_kept": ("book", 7),
    "lagging_copy_not_emptied": ("progress", 46),
    "damaged_row_served": ("book", 484),
    "no_scrub": ("progress", 87),
    "changed_block_not_saved": ("error", 6),
    "import_repeated": ("error", 6),
    "endings_not_loaded": ("archive", 50),
    "late_import_uncounted": ("error", 50),
}
SEARCHED = range(1, 10_001)


@pytest.mark.timeout(1200)
@pytest.mark.parametrize("plant", PLANTS)
def test_a_planted_bug_is_caught(plant):
    check, noted = CAUGHT[plant]
    failure = simulate(noted, plant=plant).failure
    seed = noted if failure and failure.check == check else search(plant, check)
    assert simulate(seed).failure is None, "The seed fails without the bug too."


def search(plant, check):
    for part in sweep(SEARCHED, min(8, len(os.sched_getaffinity(0))), plant):
        for seed, failure in part.failures.items():
            if failure.check == check:
                return seed
    pytest.fail(f"No seed in {SEARCHED} catches {plant} by the check {check}.")
