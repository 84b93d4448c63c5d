"""This machine, as a host: its kernel, its open files and its disk."""

import os
import resource
import statistics
import tempfile
import time
from pathlib import Path

from rollbook.adapters.net import kernel_check as kernel
from rollbook.config import Config
from rollbook.core.cluster.space import Room, Thresholds
from rollbook.core.limits import MIB
from rollbook.doctor.finding import Check, Finding
from rollbook.system import paths

SLOW_SYNC_S = 0.02
"""The median. A call waits for two syncs before its reply leaves."""
STALLED_SYNC_S = 0.25
"""The worst. It is close to etcd's election timeout."""
_SYNCS, _SYNCING_S, _ROW_BYTES = 200, 3.0, 6144
_VOLATILE, _REMOTE = {"tmpfs", "ramfs"}, {"nfs", "nfs4", "lustre", "gpfs", "cifs", "ceph", "beegfs"}


def sockets() -> Finding:
    check = Check("kernel", "this machine")
    if problem := kernel.problem():
        return check.fail(problem, kernel.ADVICE)
    return check.ok("It tells a worker how much of a reply a client has acknowledged.")


def open_files(config: Config, rollouts: int) -> Finding:
    check = Check("open files", "this machine")
    workers = len(config.hosts) * config.workers
    # Three files while a reply is being sent, twice an even share of the calls, and two for each peer.
    needed = 3 * min(2 * rollouts // workers, rollouts) + 2 * (workers + len(config.hosts)) + 256
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    found = f"The hard limit is {hard:,}, and a worker needs about {needed:,} for {rollouts:,} rollouts."
    if hard >= needed:
        return check.ok(found)
    return check.fail(
        found,
        "Raise it where the node starts: `LimitNOFILE=` under systemd, `ulimit -Hn` before `sbatch`, "
        "or `nofile` in /etc/security/limits.conf.",
    )


def disk(config: Config, host: str) -> list[Finding]:
    directory = config.host_dir(host)
    check = Check("disk", str(directory))
    try:
        nearest = next(folder for folder in (directory, *directory.parents) if paths.exists(folder))
        syncs = _time_syncs(nearest)
    except OSError as error:
        advice = "Run this as the node's user. Create the directory for that user, or change `dir`."
        return [check.fail(f"It cannot be written: {error.strerror}.", advice)]
    speed = judge_syncs(Check("fsync", str(directory)), syncs)
    return [_space(check, config, nearest), speed]


def _time_syncs(folder: Path) -> list[float]:
    times, deadline = list[float](), time.monotonic() + _SYNCING_S
    with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
        while len(times) < _SYNCS and time.monotonic() < deadline:
            file.write(os.urandom(_ROW_BYTES))
            began = time.monotonic()
            os.fdatasync(file.fileno())
            times.append(time.monotonic() - began)
    return times


def judge_syncs(check: Check, times: list[float]) -> Finding:
    median, worst = statistics.median(times), max(times)
    found = f"{median * 1e3:.1f} ms at the median and {worst * 1e3:.1f} ms at worst, in {len(times)} syncs."
    advice = "Put `dir` on a local SSD that nothing else keeps busy."
    if median > SLOW_SYNC_S:
        return check.warn(f"{found} Every call and checkpoint waits for these.", advice)
    if worst > STALLED_SYNC_S:
        return check.warn(f"{found} Such a stall can make etcd change its leader.", advice)
    return check.ok(found)


def _space(check: Check, config: Config, folder: Path) -> Finding:
    kind, usage = _file_system(folder), os.statvfs(folder)
    room = Room(usage.f_bavail * usage.f_frsize, usage.f_blocks * usage.f_frsize)
    room = room._replace(free_inodes=usage.f_favail, inodes=usage.f_files)
    found = f"It is on {kind}, with {room.free / 1e9:,.1f} GB free."
    low, full = (mib and mib * MIB for mib in (config.disk.low_mib, config.disk.full_mib))
    level = Thresholds(low, full).level([room], None)
    if kind in _VOLATILE:
        return check.fail(f"{found} That is memory, so a restart of the machine empties it.", "Change `dir`.")
    if level == "full":
        return check.fail(f"{found} New calls would be refused.", "Free some space, or change `dir`.")
    if kind in _REMOTE:
        return check.warn(f"{found} Copies on one file server fail together.", "Put `dir` on a local disk.")
    if level == "low":
        return check.warn(f"{found} That is nearly full.", "Free some space, or change `dir`.")
    return check.ok(found)


def _file_system(folder: Path) -> str:
    """That of the innermost mount, and of the latest if several share a place."""
    place, kinds = folder.resolve(), {}
    for line in os.fsdecode(Path("/proc/self/mounts").read_bytes()).splitlines():
        _, point, kind, *_ = line.split(" ")
        kinds[Path(point.replace("\\040", " "))] = kind
    return next((kinds[each] for each in (place, *place.parents) if each in kinds), "an unknown file system")
