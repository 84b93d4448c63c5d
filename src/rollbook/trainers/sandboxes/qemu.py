"""Virtual machines under QEMU, whose snapshots have the kernel, its connections and its clock."""

import json
import math
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path, PurePosixPath
from typing import Any

from rollbook.system import paths
from rollbook.trainers.sandboxes import host
from rollbook.trainers.sandboxes.contents import SANDBOX_ENV, supervised
from rollbook.trainers.sandboxes.limits import Limits
from rollbook.trainers.sandboxes.local import Launch, Local
from rollbook.trainers.sandboxes.network import SANDBOX_ADDRESS, SANDBOX_GATEWAY, Bridge, inside
from rollbook.trainers.sandboxes.protocol import MOST_READ_BYTES, SandboxError

NOBODY = 65534
_PARTS = "vmlinuz", "initrd.gz", "root.img"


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

    # The disk is a file system in a file, whose folder `upper` the machine lays over its root.

    def _root(self, box: Path) -> Path:
        return box / "seed/upper"

    def _new_disk(self, box: Path, files: Mapping[PurePosixPath, bytes]) -> None:
        """`_boot` packs this folder, once the command is in it too."""
        (box / "seed/work").mkdir(parents=True)
        super()._new_disk(box, files)

    def _read(self, box: Path, path: PurePosixPath, *, last: int | None = None) -> bytes:
        if "\n" in str(path):
            raise ValueError(f"{str(path)!r} has a line break.")
        quoted = '"/upper/{}"'.format(str(path).replace('"', '""'))
        found = re.search(rb"Type: regular.*?Size: (\d+)", self._inspect(box, f"stat {quoted}"), re.DOTALL)
        if not found:
            raise FileNotFoundError(f"No plain file: {path}")
        if int(found[1]) > MOST_READ_BYTES:
            raise SandboxError(f"{path} is over {MOST_READ_BYTES >> 20} MiB.")
        return self._inspect(box, f"cat {quoted}")[-(last or 0) :]

    def _inspect(self, box: Path, request: str) -> bytes:
        """As nobody, and without mounting it, since the machine chose every byte of that file system."""
        with (box / "disk").open("rb") as disk:
            words = ["debugfs", "-R", request, "/dev/stdin"]
            return subprocess.run(
                words,
                stdin=disk,
                capture_output=True,
                check=False,
                user=NOBODY,
                group=NOBODY,
                extra_groups=[],
            ).stdout

    # The machine

    def _boot(self, box: Path, launch: Launch) -> int:
        env = SANDBOX_ENV | launch.env | {"ROLLOUT_FILE": "/dev/vdc"}
        start = {"words": supervised(launch.command), "env": env, "cwd": f"/{self.workdir}"}
        (self._root(box) / ".rollbook/start.json").write_text(json.dumps(start))
        host.make_file_system(box / "disk", self.limits.disk_mib, "-d", box / "seed")
        shutil.rmtree(box / "seed")
        (box / "hardware").write_text(json.dumps([self.limits.memory_mib, math.ceil(self.limits.cpus)]))
        return self._run(box)

    def _run(self, box: Path, *more: str) -> int:
        """Every path is from the sandbox's folder, since QEMU's options could not spell them all."""
        self.network.attach(box, tap=True)
        os.chown(box / "disk", NOBODY, NOBODY)  # QEMU opens it again after each snapshot.
        box.chmod(0o755)
        (box / "machine").symlink_to(self.machine)
        memory_mib, cpus = json.loads((box / "hardware").read_text())
        options = f"""-m {memory_mib} -smp {cpus} -nodefaults -no-user-config -display none -no-reboot
            -runas {NOBODY}:{NOBODY} -sandbox on,obsolete=deny,spawn=deny
            -qmp unix:monitor,server=on,wait=off -kernel machine/vmlinuz -initrd machine/initrd.gz
            -drive file=machine/root.img,format=raw,if=virtio,readonly=on
            -drive file=disk,format=raw,if=virtio,cache=unsafe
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
def _monitor(box: Path) -> Iterator[_Monitor]:
    with socket.socket(socket.AF_UNIX) as sock, sock.makefile("rb") as lines:
        sock.settimeout(host.LIMIT_S)
        folder = os.open(box, os.O_PATH)
        try:
            sock.connect(f"/proc/self/fd/{folder}/monitor")  # A socket's path has at most 107 bytes.
        finally:
            os.close(folder)
        (monitor := _Monitor(sock, lines)).ask("qmp_capabilities")
        yield monitor
