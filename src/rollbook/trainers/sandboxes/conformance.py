"""A test of a driver against what `Sandboxes` promises. It needs no cluster, and sends no packet."""

import json
import os
from collections.abc import Callable
from contextlib import suppress
from typing import Any
from uuid import uuid4

from rollbook.trainers.sandboxes.host import wait_until
from rollbook.trainers.sandboxes.protocol import Caller, SandboxError, Sandboxes, SandboxLost, SnapshotMissing

TEXT = 'it\'s "$(touch ran)" `touch ran`; \\ é\n--help'
"""As a task's text may be."""
DATA = bytes(range(256))
PROGRAM = b"""
import json, os, socket, sys, time

def mounts():
    if os.environ["CHECKERS_ROOT"] == "%d %d" % (os.stat("/").st_dev, os.stat("/").st_ino):
        # It is not isolated, and these would be the machine's own.
        return []
    with open("/proc/self/mounts") as file:
        found = {line.split()[1] for line in file}
    found = [each for each in found if each.split("/")[1] not in ("proc", "sys", "dev", "run")]
    return [each for each in found if os.path.isdir(each) and os.access(each, os.W_OK)]

def write(path, value):
    with open(path + ".new", "w") as file:
        json.dump(value, file)
        file.flush()
        os.fsync(file.fileno())
    os.rename(path + ".new", path)

print("to stdout", flush=True)
print("to stderr", file=sys.stderr, flush=True)
seen = json.load(open("seen")) if os.path.exists("seen") else {"runs": 0, "keys": [], "marks": []}
seen.update(runs=seen["runs"] + 1, words=sys.argv[1:], text=os.environ["TEXT"])
if not os.path.lexists("link"):
    os.symlink("/proc/self/environ", "link")
    seen["age_s"] = time.time() - os.path.getmtime("program.py")
    seen["streams"] = [os.path.exists("/dev/std" + each) for each in ("in", "out", "err")]
    try:
        seen["localhost"] = socket.gethostbyname("localhost")
    except OSError as error:
        seen["localhost"] = str(error)
    os.remove("removed/file")
    os.rmdir("removed")
    os.mkdir("removed")
    for folder in mounts():
        seen["marks"].append(folder + "/.rollbook-check-%s" % os.urandom(4).hex())
        open(seen["marks"][-1], "w").close()
seen["lacks"] = [each for each in seen["marks"] if not os.path.exists(each)]
seen["removed"] = os.listdir("removed")
while True:
    with open(os.environ["ROLLOUT_FILE"]) as file:
        said = file.read().strip()
    key = said and json.loads(said)["ROLLOUT_KEY"]
    if key and key not in seen["keys"][-1:]:
        seen["keys"].append(key)
        write("seen", seen)
    if key == "exit":
        sys.exit(7)
    time.sleep(0.05)
"""
"""It notes each key that ROLLOUT_FILE gives it, and how often it was started."""


def check_driver(driver: Sandboxes, *, patience_s: float = 120.0) -> None:
    """Raises `AssertionError` at the first promise that the driver breaks. The image needs `python3`.

    It makes four sandboxes and two snapshots, whose names begin with `check-`, and removes them.
    It leaves an empty file, `.rollbook-check-*`, in any writable mount that outlives them.
    """
    prefix = f"check-{uuid4().hex[:8]}-"
    try:
        _Check(driver, prefix, patience_s).run()
    finally:
        for name in driver.sandboxes(prefix):
            driver.stop(name)
        for snapshot in driver.snapshots(prefix):
            driver.delete(snapshot)


def _caller(key: str) -> Caller:
    return Caller(f"http://rollbook.invalid/r/{key}", key)


def _expect(promise: str, got: object, wanted: object) -> None:
    if got != wanted:
        raise AssertionError(f"{promise}: expected {wanted!r}, got {got!r}.")


def _refused(promise: str, kind: type[Exception], action: Callable[..., object], *arguments: object) -> None:
    with suppress(kind):
        action(*arguments)
        raise AssertionError(f"{promise}: expected {kind.__name__}.")


class _Check:
    def __init__(self, driver: Sandboxes, prefix: str, patience_s: float) -> None:
        self.driver, self.prefix, self.patience_s = driver, prefix, patience_s
        self.first, self.copy, self.ending, self.ended = (f"{prefix}{n}" for n in range(4))
        self.running_snapshot, self.ended_snapshot = f"{prefix}Running.1", f"{prefix}ended_1"
        self.own_file = f"{driver.own_folder or '.rollbook'}/checked"

    def run(self) -> None:
        self.start()
        self.fork()
        self.end()
        self.remove()

    def seen(self, name: str, key: str) -> Any:
        """What the sandbox has noted, once it has read this key."""
        found: list[Any] = []

        def has_read() -> bool:
            state = self.driver.state(name)
            with suppress(FileNotFoundError, ValueError):
                found[:] = [json.loads(self.driver.read(name, "seen"))]
            if found and key in found[0]["keys"]:
                return True
            _expect(f"It runs until it reads its key ({self.driver.output(name)!r})", state, "running")
            return False

        self.wait(has_read, f"{name} to find its own key in ROLLOUT_FILE")
        return found[0]

    def wait(self, test: Callable[[], object], what: str) -> None:
        try:
            wait_until(test, what, self.patience_s)
        except SandboxError as error:
            raise AssertionError(str(error)) from error

    def start(self) -> None:
        driver, name = self.driver, self.first
        files = {"program.py": PROGRAM, "a folder/da'ta": DATA, "removed/file": b"", self.own_file: DATA}
        command = ["python3", "-S", "program.py", TEXT, ""]
        env = {"TEXT": TEXT, "CHECKERS_ROOT": f"{os.stat('/').st_dev} {os.stat('/').st_ino}"}
        driver.start(name, command, _caller("first"), env=env, files=files)
        seen = self.seen(name, "first")
        _expect("Words and variables arrive unchanged", (seen["words"], seen["text"]), ([TEXT, ""], TEXT))
        _refused("No shell reads them", FileNotFoundError, driver.read, name, "ran")
        _expect("Files arrive unchanged", driver.read(name, "a folder/da'ta"), DATA)
        _expect("Files are dated by the start", abs(seen["age_s"]) < 86_400, True)
        _expect("/dev has the three streams", seen["streams"], 3 * [True])
        _expect("localhost has an address", seen["localhost"], "127.0.0.1")
        with suppress(FileNotFoundError):
            _expect("A link leads nowhere outside", driver.read(name, "link").count(b"ROLLOUT_FILE="), 1)
        _refused("A name is used once", SandboxError, driver.start, name, ["true"], _caller("second"))
        _expect("The listing has states", driver.sandboxes(self.prefix), {name: "running"})
        _expect("The listing goes by the prefix", driver.sandboxes(f"{self.prefix}x"), {})

    def fork(self) -> None:
        driver, snapshot = self.driver, self.running_snapshot
        driver.snapshot(self.first, snapshot)
        driver.wait_until_restorable(snapshot)
        _expect("A snapshot is listed", driver.snapshots(self.prefix), [snapshot])
        driver.fork(snapshot, {self.copy: _caller("copy"), self.ending: _caller("exit")})
        seen = self.seen(self.copy, "copy")
        _expect("A copy has the disk, and only its own key", seen["keys"], ["first", "copy"])
        _expect("A copy has what was written to each mount", seen["lacks"], [])
        _expect("What was removed stays so", seen["removed"], [])
        _expect("A copy has rollbook's own files", driver.read(self.copy, self.own_file), DATA)
        _expect("The command runs again unless memory is kept", seen["runs"], 1 if driver.keeps_memory else 2)
        _expect("A copy has its words and variables", (seen["words"], seen["text"]), ([TEXT, ""], TEXT))
        _expect("The original runs on", driver.state(self.first), "running")
        _expect("The original keeps its key and disk", self.seen(self.first, "first")["keys"], ["first"])
        driver.stop(self.first)
        _expect("A snapshot outlives its sandbox", driver.snapshots(self.prefix), [snapshot])

    def end(self) -> None:
        driver, snapshot = self.driver, self.ended_snapshot
        self.wait(lambda: driver.state(self.ending) != "running", "the command to exit")
        _expect("The state is the exit code", driver.state(self.ending), 7)
        output = driver.output(self.ending)
        _expect("The output has both streams", [b"to stdout" in output, b"to stderr" in output], [True, True])
        seen = self.seen(self.ending, "exit")
        driver.snapshot(self.ending, snapshot)
        driver.wait_until_restorable(snapshot)
        driver.stop(self.ending)
        driver.restore(self.ended, snapshot, _caller("late"))
        self.wait(lambda: driver.state(self.ended) != "running", "a command that has exited to stay so")
        _expect("A command that has exited stays so", driver.state(self.ended), 7)
        _expect("Its files can be read", self.seen(self.ended, "exit"), seen)

    def remove(self) -> None:
        driver, gone = self.driver, self.running_snapshot
        for snapshot in 2 * [gone, self.ended_snapshot]:
            driver.delete(snapshot)
        _expect("Deleted snapshots are not listed", driver.snapshots(self.prefix), [])
        _expect("Copies outlive them", driver.sandboxes(self.prefix), {self.copy: "running", self.ended: 7})
        _refused("A deleted snapshot", SnapshotMissing, driver.restore, self.first, gone, _caller("late"))
        for name in 2 * [self.copy, self.ended]:
            driver.stop(name)
        _expect("A stopped sandbox is lost", driver.state(self.copy), "lost")
        _refused("A lost sandbox has no snapshot", SandboxLost, driver.snapshot, self.copy, gone)
        _expect("Nothing is left", (driver.sandboxes(self.prefix), driver.snapshots(self.prefix)), ({}, []))
