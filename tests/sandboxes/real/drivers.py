"""Each driver, on the images in SANDBOX_KIT."""

import os
import resource
import subprocess
import tempfile
from contextlib import contextmanager
from pathlib import Path

from rollbook.trainers.sandboxes import Criu, Docker, Limits, Qemu, Runc

KINDS = "qemu", "podman", "criu", "runc"
LIMITS = Limits(memory_mib=256, cpus=1, processes=64, disk_mib=32)


@contextmanager
def driver_of(kind, folder):
    kit = Path(os.environ["SANDBOX_KIT"])
    if kind == "podman":
        with podman(kit / "image") as made:
            yield made
    elif kind == "qemu":
        yield Qemu(folder, kit / "machine", limits=LIMITS)
    else:
        yield {"runc": Runc, "criu": Criu}[kind](folder, kit / "image", limits=LIMITS)


@contextmanager
def podman(image):
    """With a store of its own. Unless told, it would ask for higher limits than this process may have."""
    with tempfile.TemporaryDirectory() as home:
        folders = [
            f"--{each}={home}/{each[:4]}" for each in ("root", "runroot", "tmpdir", "network-config-dir")
        ]
        # When a container runs out of memory, podman's monitor leaves a file in its own working directory.
        program = ["env", f"--chdir={home}", "podman", *folders]
        program += ["--cgroup-manager=cgroupfs", "--events-backend=none", "--runtime=runc"]
        files = min(resource.getrlimit(resource.RLIMIT_NOFILE)[1], 2**16)
        options = [
            f"--ulimit=nofile={files}",
            "--ulimit=nproc=4096",
            "--cgroup-parent=rollbook",
            "--cgroups=no-conmon",
        ]
        with subprocess.Popen(["tar", "-C", image, "-c", "."], stdout=subprocess.PIPE) as packed:
            subprocess.run(
                [*program, "import", "-q", "-", "localhost/image"], stdin=packed.stdout, check=True
            )
        try:
            yield Docker("localhost/image", program=program, options=options, limits=LIMITS)
        finally:
            subprocess.run(["umount", "--quiet", "--lazy", f"{home}/root/overlay"], check=False)
