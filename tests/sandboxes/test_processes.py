"""The driver that needs no runtime, and through it what all the drivers for this machine share."""

import errno
import json
import os
import signal
import sys

import pytest

from rollbook.trainers.sandboxes import (
    Caller,
    Processes,
    SandboxError,
    SandboxLost,
    SnapshotMissing,
    check_driver,
    host,
)
from rollbook.trainers.sandboxes.local import VERSION
from tests.support.waiting import until

CALLER = Caller("http://rollbook.invalid/r/a/v1", "k")
WAITS = ["sleep", "600"]


@pytest.fixture
def driver(tmp_path):
    made = Processes(tmp_path / "boxes")
    yield made
    for name in made.sandboxes():
        made.stop(name)


def test_it_keeps_the_protocols_promises(driver):
    check_driver(driver)


def test_a_snapshot_and_a_stop_read_the_status_of_the_sandboxs_own_processes_alone(driver, monkeypatch):
    driver.start("a", WAITS, CALLER)
    real, read = host.status_of, set()
    monkeypatch.setattr(host, "status_of", lambda pid: read.add(int(pid)) or real(pid))
    supervisor = driver.pid("a")
    driver.snapshot("a", "s")
    driver.stop("a")
    assert supervisor in read and len(read) <= 2


def test_the_check_fails_a_driver_whose_copies_keep_the_originals_key(tmp_path):
    class Careless(Processes):
        def restore(self, name, snapshot, caller):
            super().restore(name, snapshot, Caller(caller.url, "first"))

    with pytest.raises(AssertionError, match="its own key"):
        check_driver(driver := Careless(tmp_path), patience_s=3)
    assert (driver.sandboxes(), driver.snapshots()) == ({}, [])


def test_the_check_fails_a_driver_whose_copies_get_removed_files_back(tmp_path):
    class Careless(Processes):
        def _load_disk(self, box, source):
            super()._load_disk(box, source)
            (box / "disk/work/removed/file").touch()

    with pytest.raises(AssertionError, match="removed stays so"):
        check_driver(Careless(tmp_path))


def test_a_sandbox_whose_exit_cannot_be_read_is_lost_and_the_others_are_listed(driver, monkeypatch):
    def damaged(*_, **__):
        raise OSError(errno.EIO, "Input/output error")

    driver.start("a", ["true"], CALLER)
    driver.start("b", WAITS, CALLER)
    until(lambda: driver.state("a") == 0, "its end")
    monkeypatch.setattr(driver, "_read", damaged)
    assert driver.sandboxes() == {"a": "lost", "b": "running"}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="The output is a plain file, which `>` empties."
)
def test_a_command_that_opens_dev_stderr_keeps_its_earlier_output(driver):
    driver.start("a", ["sh", "-c", "echo first; echo second >/dev/stderr"], CALLER)
    until(lambda: driver.state("a") == 0, "its end")
    assert driver.output("a") == b"first\nsecond\n"


def test_a_command_that_does_not_wait_for_its_writes_keeps_the_end_of_a_long_output(driver):
    """Node writes so, just before `process.exit`."""
    script = "import os; os.set_blocking(1, False); os.write(1, b'x' * 2**22 + b'passed')"
    driver.start("a", [sys.executable, "-c", script], CALLER)
    until(lambda: driver.state("a") == 0, "its end")
    assert driver.output("a")[-7:] == b"xpassed"


def test_another_process_finds_a_sandbox_and_sees_it_die(driver):
    driver.start("a", WAITS, CALLER)
    other = Processes(driver.directory)
    assert other.sandboxes() == {"a": "running"}
    os.kill(other.pid("a"), signal.SIGKILL)
    until(lambda: other.state("a") == "lost", "its death")
    with pytest.raises(SandboxLost):
        other.snapshot("a", "s")
    assert other.snapshots() == []


def test_a_snapshot_that_fails_leaves_nothing_and_the_sandbox_runs_on(driver, monkeypatch):
    def full(*_):
        raise OSError("No space left on device")

    driver.start("a", WAITS, CALLER)
    monkeypatch.setattr(driver, "_save_disk", full)
    with pytest.raises(SandboxError, match="No space"):
        driver.snapshot("a", "s")
    assert (driver.snapshots(), driver.state("a")) == ([], "running")


def test_a_second_snapshot_of_one_name_spares_the_first(driver):
    driver.start("a", WAITS, CALLER)
    driver.snapshot("a", "s")
    with pytest.raises(SandboxError, match="exists already"):
        driver.snapshot("a", "s")
    driver.wait_until_restorable("s")


def test_a_snapshot_that_is_incomplete_or_newer_is_listed_and_not_restored(driver):
    driver.start("a", WAITS, CALLER)
    driver.snapshot("a", "s")
    file = driver.directory / "snapshots/s/launch.json"
    file.write_text(json.dumps(json.loads(file.read_text()) | {"version": VERSION + 1}))
    with pytest.raises(SandboxError, match="newer release"):
        driver.restore("b", "s", CALLER)
    file.unlink()
    with pytest.raises(SnapshotMissing):
        driver.restore("b", "s", CALLER)
    assert (driver.snapshots(), list(driver.sandboxes())) == (["s"], ["a"])


def test_a_fork_that_fails_stops_only_its_own_children(driver):
    driver.start("a", WAITS, CALLER)
    driver.snapshot("a", "s")
    with pytest.raises(SandboxError):
        driver.fork("s", {"b": CALLER, "a": CALLER})
    assert driver.sandboxes() == {"a": "running"}


@pytest.mark.parametrize("made", ["ln -s {0}/secret file", "ln -s {0} folder", "mkfifo file", "mkdir file"])
def test_only_plain_files_are_read(driver, tmp_path, made):
    (tmp_path / "secret").write_text("the host's")
    driver.start("a", made.format(tmp_path).split(), CALLER)
    until(lambda: driver.state("a") == 0, "its end")
    for path in "file", "folder/secret":
        with pytest.raises(FileNotFoundError):
            driver.read("a", path)


@pytest.mark.parametrize(("name", "path"), [("../a", "f"), ("", "f"), ("a", "../f"), ("a", "/f")])
def test_names_and_paths_stay_in_the_directory(driver, name, path):
    with pytest.raises(ValueError):
        driver.start(name, WAITS, CALLER, files={path: b""})
    assert driver.sandboxes() == {}
