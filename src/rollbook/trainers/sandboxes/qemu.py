"""Virtual machines under QEMU, whose snapshots have the kernel, its connections and its clock."""

import json
import math
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import cached_property
from pathlib import Path, PurePosixPath
from typing import Any

from rollbook.system import paths
from rollbook.trainers.sandboxes import host
from rollbook.trainers.sandboxes.contents import HOST_NAME, SANDBOX_ENV, hosts_file, supervised
from rollbook.trainers.sandboxes.limits import Limits
from rollbook.trainers.sandboxes.local import Launch, Local
from rollbook.trainers.sandboxes.machine_disks import NOBODY, Disk, Images, read_overlaid, was_mounted
from rollbook.trainers.sandboxes.network import SANDBOX_ADDRESS, SANDBOX_GATEWAY, Bridge, inside
from rollbook.trainers.sandboxes.protocol import SandboxError, SandboxLost, SnapshotMissing, State

_PARTS = "vmlinuz", "initrd.gz", "root.img"
_PROCESSOR = "Nehalem"
"""The first with x86-64-v2, which NumPy needs. Any host has it, so a snapshot can go on anywhere."""
WAKE_EVERY_S = 5.0
_SET_UP = f"""
import os
for number, name in enumerate(["stdin", "stdout", "stderr"]):
    os.symlink("/proc/self/fd/%d" % number, "/dev/" + name)
os.chmod("/dev/shm", 0o1777)
with open("/proc/sys/kernel/hostname", "w") as file:
    file.write("{HOST_NAME}")
"""
"""What a container's runtime does for it, and programs expect."""
_AFTER_SET_UP = (
    "/bin/sh",
    "-c",
    'PATH=/usr/local/bin:/usr/bin:/bin python3 -I -S -c "$0" && exec "$@"',
    _SET_UP,
)


class Qemu(Local):
    """`machine` is a folder that `scripts/build-sandbox-machine` has filled. It needs root, and x86-64.

    QEMU itself runs as nobody. With `accelerator="kvm"` it uses the processor's virtualisation.
    """

    keeps_memory = True

    def __init__(
        self,
        directory: str | os.PathLike[str],
        machine: str | os.PathLike[str],
        *,
        network: Bridge | None = None,
        limits: Limits | None = None,
        accelerator: str = "tcg",
    ) -> None:
        self.machine, self.accelerator = Path(machine).resolve(), accelerator
        if missing := [each for each in _PARTS if not paths.exists(self.machine / each)]:
            raise ValueError(f"{machine} has no {missing[0]}. scripts/build-sandbox-machine makes that.")
        super().__init__(directory)
        self.network, self.limits = network or Bridge(), limits or Limits()
        self._images = Images(self.directory / "images", self.machine / "root.img")
        self._images.drop_all_but(self._images_in_use())
        self._woken: dict[Path, float] = {}

    def state(self, name: str) -> State:
        if (state := super().state(name)) == "running":
            self._wake(self._box(name))
        return state

    def _wake(self, box: Path) -> None:
        """QEMU pauses a machine whose write finds the host's disk full. Once woken, it writes again."""
        if time.monotonic() - self._woken.setdefault(box, time.monotonic()) < WAKE_EVERY_S:
            return
        self._woken[box] = time.monotonic()
        with suppress(OSError, SandboxError), self._held(box, wait=False), _monitor(box, 1.0) as monitor:
            if monitor.ask("query-status")["status"] == "io-error":
                monitor.ask("cont")

    def _images_in_use(self) -> set[str]:
        found = set()
        for each in paths.inside(self.directory / "sandboxes") + paths.inside(self.directory / "snapshots"):
            with suppress(FileNotFoundError, IsADirectoryError):  # It names none, or is a container's.
                found.add((each / "image").read_text())
        return found

    def _image(self, folder: Path) -> Path:
        """The one that a sandbox or a snapshot started on. One of version 1 shows that only in its memory."""
        found: Path | None = self.machine / "root.img"
        if paths.exists(folder / "image"):
            found = self._images.find((folder / "image").read_text())
        elif paths.exists(folder / "memory") and not was_mounted(
            self.machine / "root.img", folder / "memory"
        ):
            found = None
        if not found:
            raise SnapshotMissing(
                f"{folder.name} is from another build of {self.machine}. Copy that folder whole."
            )
        return found

    # The disk is a file system in a file, whose folder `upper` the machine lays over its root.

    def _root(self, box: Path) -> Path:
        return box / "seed/upper"

    def _new_disk(self, box: Path, files: Mapping[PurePosixPath, bytes]) -> None:
        """`_boot` packs this folder, once the command is in it too."""
        (box / "seed/work").mkdir(parents=True)
        (box / "image").write_text(self._images.keep_current())
        super()._new_disk(box, {**hosts_file(Disk(self._image(box)).read), **files})

    def _save_disk(self, box: Path, target: Path) -> None:
        super()._save_disk(box, target)
        with suppress(FileNotFoundError):
            shutil.copy(box / "image", target)

    def _load_disk(self, box: Path, source: Path) -> None:
        self._image(source)
        with suppress(FileNotFoundError):
            shutil.copy(source / "image", box)
        super()._load_disk(box, source)
        os.chown(box / "disk", NOBODY, NOBODY)

    def _read(self, box: Path, path: PurePosixPath, *, last: int | None = None) -> bytes:
        try:
            return read_overlaid(box / "disk", self._image(box), path, last)
        except SnapshotMissing as error:
            raise SandboxLost(str(error)) from None

    # The machine

    def _boot(self, box: Path, launch: Launch) -> int:
        env = SANDBOX_ENV | launch.env | {"ROLLOUT_FILE": "/dev/vdc"}
        start = {
            "words": [*_AFTER_SET_UP, *supervised(launch.command)],
            "env": env,
            "cwd": f"/{self.workdir}",
        }
        (self._root(box) / ".rollbook/start.json").write_text(json.dumps(start))
        host.make_file_system(box / "disk", self.limits.disk_mib, "-d", box / "seed")
        shutil.rmtree(box / "seed")
        (box / "hardware").write_text(
            json.dumps([self.limits.memory_mib, math.ceil(self.limits.cpus), _PROCESSOR])
        )
        return self._run(box)

    @cached_property
    def _as_nobody(self) -> str:
        """QEMU 9.1 brought the second option, and 10.0 removed the first."""
        old = b"\n-runas " in host.run("qemu-system-x86_64", "-help")
        return f"-runas {NOBODY}:{NOBODY}" if old else f"-run-with user={NOBODY}:{NOBODY}"

    def _run(self, box: Path, *more: str) -> int:
        """Every path is from the sandbox's folder, since QEMU's options could not spell them all."""
        self.network.attach(box, tap=True)
        os.chown(box / "disk", NOBODY, NOBODY)  # QEMU opens it again after each snapshot.
        box.chmod(0o755)
        (box / "machine").symlink_to(self.machine)
        (box / "root.img").symlink_to(self._image(box))
        # A snapshot of version 1 has QEMU's default processor.
        memory_mib, cpus, processor = [*json.loads((box / "hardware").read_text()), "qemu64"][:3]
        options = f"""-m {memory_mib} -smp {cpus} -cpu {processor} -nodefaults -no-user-config -display none
            -no-reboot {self._as_nobody} -sandbox on,obsolete=deny,spawn=deny
            -qmp unix:monitor,server=on,wait=off -kernel machine/vmlinuz -initrd machine/initrd.gz
            -drive file=root.img,format=raw,if=virtio,readonly=on
            -drive file=disk,format=raw,if=virtio,cache=unsafe,werror=stop,rerror=stop
            -drive file=rollout/caller,format=raw,if=virtio,readonly=on
            -netdev tap,id=n,ifname=tap0,script=no,downscript=no
            -device virtio-net-pci,netdev=n,romfile=""".split()
        kernel = f"quiet panic=-1 mitigations=off GUEST={SANDBOX_ADDRESS}/30 GATEWAY={SANDBOX_GATEWAY}"
        words = [*inside(box), "qemu-system-x86_64", "-accel", self.accelerator, *options, "-append", kernel]
        with (box / "qemu.log").open("wb") as log:
            process = subprocess.Popen(
                [*words, *more],
                cwd=box,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        threading.Thread(target=process.wait, daemon=True).start()
        self._note_process(box, process.pid)

        def answers() -> bool:
            if not self._process(box):
                raise SandboxError(f"QEMU ended: {(box / 'qemu.log').read_text(errors='replace')[-600:]}")
            with suppress(OSError), _monitor(box):
                return True
            return False

        host.wait_until(answers, "QEMU to start")
        return process.pid

    @contextmanager
    def _paused(self, box: Path) -> Iterator[None]:
        with _monitor(box) as monitor:
            monitor.ask("stop")
        try:
            yield
        finally:
            try:
                with _monitor(box) as monitor:
                    monitor.ask("cont")
            except SandboxError:
                self._kill(box)  # Or it would pass for running, and never run.
                raise

    def _save_memory(self, box: Path, target: Path) -> None:
        shutil.copy(box / "hardware", target)
        with _monitor(box) as monitor, (target / "memory").open("wb") as file:
            monitor.ask("getfd", {"fdname": "image"}, descriptor=file.fileno())
            monitor.ask("migrate-set-parameters", {"max-bandwidth": 2**40})
            monitor.ask("migrate", {"uri": "fd:image"})
            monitor.wait_for_migration()

    def _resume(self, box: Path, launch: Launch, source: Path) -> int:
        shutil.copy(source / "hardware", box)
        pid = self._run(box, "-incoming", "defer")
        with _monitor(box) as monitor, (source / "memory").open("rb") as file:
            monitor.ask("getfd", {"fdname": "image"}, descriptor=file.fileno())
            monitor.ask("migrate-incoming", {"uri": "fd:image"})
            monitor.wait_for_migration()
            monitor.ask("cont")
        return pid

    def _kill(self, box: Path) -> None:
        if pid := self._process(box):
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    def _release(self, box: Path) -> None:
        self._woken.pop(box, None)
        self.network.detach(box)


class _Monitor:
    """A connection in QMP, QEMU's protocol of JSON lines."""

    def __init__(self, sock: socket.socket, lines: Iterator[bytes]) -> None:
        self._sock, self._lines = sock, lines

    def ask(self, command: str, arguments: object = None, *, descriptor: int | None = None) -> Any:
        request = json.dumps({"execute": command, "arguments": arguments or {}}).encode()
        socket.send_fds(self._sock, [request], [] if descriptor is None else [descriptor])
        for answer in map(json.loads, self._lines):
            if "error" in answer:
                raise SandboxError(f"QEMU refused {command}: {answer['error'].get('desc')}")
            if "return" in answer:
                return answer["return"]
        raise ConnectionError("QEMU has ended")

    def wait_for_migration(self) -> None:
        def is_over() -> bool:
            if (said := self.ask("query-migrate")).get("status") == "failed":
                raise SandboxError(f"QEMU could not copy the machine's memory: {said.get('error-desc')}")
            settled = self.ask("query-status")["status"] not in ("finish-migrate", "inmigrate")
            return said.get("status") == "completed" and settled

        host.wait_until(is_over, "QEMU to copy the machine's memory")


@contextmanager
def _monitor(box: Path, limit_s: float = host.LIMIT_S) -> Iterator[_Monitor]:
    with socket.socket(socket.AF_UNIX) as sock, sock.makefile("rb") as lines:
        sock.settimeout(limit_s)
        folder = os.open(box, os.O_PATH)
        try:
            sock.connect(f"/proc/self/fd/{folder}/monitor")  # A socket's path has at most 107 bytes.
        finally:
            os.close(folder)
        (monitor := _Monitor(sock, lines)).ask("qmp_capabilities")
        yield monitor
