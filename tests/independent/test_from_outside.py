import pytest

from tests.independent import older_kinds
from tests.independent.__main__ import main
from tests.independent.older import open_again, unpack
from tests.support.ports import port_block


def test_the_promises_hold_through_a_killed_worker_a_restore_and_a_full_restart(capsys):
    small = ["--workers", "1", "--agents", "8"]
    status = main(["--seed", "1", "--duration", "0", "--only", "faults", *small])
    output = capsys.readouterr().out
    assert status == 0, output
    kept = [line for line in output.splitlines() if line.startswith("kept")]
    for promise in (
        "1 exact",
        "2 durable",
        "3 continuous",
        "4 never wrong",
        "5 refused",
        "6 seen",
        "the checker",
    ):
        assert any(promise in line for line in kept), output


def test_samples_train_on_what_each_process_read_through_a_restore_and_a_rewind(capsys):
    status = main(["--only", "stories", "--workers", "1", "--stories", "24", "--rounds", "2"])
    output = capsys.readouterr().out
    assert status == 0, output
    assert "untried" not in output


def test_only_what_the_rewarded_agent_used_is_trained_on_through_rewinds_and_a_power_cut(capsys):
    status = main(["--only", "lives", "--duration", "0", "--workers", "1", "--agents", "32"])
    output = capsys.readouterr().out
    assert status == 0, output
    assert "untried" not in output


def test_a_judge_budgets_and_ranks_keep_their_promises_through_a_quarantine_and_a_resumption(capsys):
    size = ["--hosts", "3", "--workers", "1", "--agents", "16"]
    status = main(["--only", "mixed", "--duration", "0", "--faults", "quarantine", *size])
    output = capsys.readouterr().out
    assert status == 0, output
    for promise in ("models", "start", "adapters", "budgets", "ranks"):
        assert any(line.startswith("kept") and f"mixed: {promise}" in line for line in output.splitlines())


def test_children_placements_and_rows_last_through_a_power_cut_rewinds_and_a_resumption(capsys):
    status = main(["--only", "forks", "--duration", "0", "--workers", "1", "--agents", "24"])
    output = capsys.readouterr().out
    assert status == 0, output
    for subject in ("forks", "placement", "rows"):
        assert any(line.startswith("kept") and f" {subject}: " in line for line in output.splitlines())


def test_a_roll_with_safe_points_and_saved_tokens_is_restored_exactly(capsys):
    status = main(["--only", "long", "--duration", "0", "--workers", "1", "--agents", "16"])
    output = capsys.readouterr().out
    assert status == 0, output
    assert any(line.startswith("kept") and "safe points" in line for line in output.splitlines()), output


@pytest.mark.parametrize("commit", ["09acfcb", "85cd057", "0f3e9b8", "9df9051"])
def test_an_older_directory_and_its_archive_open_whole(tmp_path, commit):
    with port_block() as port:
        unpack(commit, tmp_path, port)
        bench = open_again(tmp_path, port)
    assert bench.cases > 100
    assert bench.failures == []


@pytest.mark.parametrize("commit", ["8dc032c", "87efc90"])
def test_every_kind_of_thing_that_a_release_stored_opens_whole_and_goes_on(tmp_path, commit):
    with port_block() as port:
        unpack(commit, tmp_path, port)
        bench = older_kinds.open_again(tmp_path, port)
    assert bench.cases > 400
    assert bench.failures == []


def test_an_earlier_releases_files_under_each_others_names_are_replaced_from_peers(tmp_path):
    with port_block() as port:
        unpack("8dc032c", tmp_path, port)
        ledger, other = tmp_path / "cluster/h0/ledger", {"0000": "0003", "0003": "0000"}
        files = {file: file.read_bytes() for file in ledger.glob("shard-000[03].*")}
        for file in files:
            file.unlink()
        for file, data in files.items():
            (ledger / f"shard-{other[file.name[6:10]]}{file.name[10:]}").write_bytes(data)
        bench = older_kinds.open_again(tmp_path, port)
    assert bench.cases > 400
    assert bench.failures == []


def test_deleted_rollouts_stay_deleted_across_restores(capsys):
    status = main(["--only", "api", "--workers", "1", "--probes", "retention: rollouts"])
    output = capsys.readouterr().out
    assert status == 0, output
    assert "kept" in output


def test_a_restored_roll_trains_on_what_its_snapshots_had(capsys):
    status = main(["--only", "api", "--workers", "1", "--probes", "^(rolling: a reply|receipts)"])
    output = capsys.readouterr().out
    assert status == 0, output
    assert output.count("kept") == 2
