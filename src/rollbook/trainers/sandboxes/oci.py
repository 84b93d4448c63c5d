"""The configuration that runc is given for a sandbox. See the OCI runtime specification."""

import errno
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from rollbook.trainers.sandboxes.contents import HOST_NAME
from rollbook.trainers.sandboxes.limits import CAPABILITIES, Limits

_REFUSED_CALLS = (
    *("add_key", "keyctl", "request_key", "bpf", "perf_event_open", "userfaultfd", "unshare", "setns"),
    *("io_uring_setup", "io_uring_enter", "io_uring_register", "open_by_handle_at", "syslog"),
)
"""They need no capability, and open much of the kernel to a sandbox."""
_CLONE_NEWUSER = 0x10000000
_SECCOMP = {
    "defaultAction": "SCMP_ACT_ALLOW",
    "syscalls": [
        {"names": _REFUSED_CALLS, "action": "SCMP_ACT_ERRNO"},
        {
            "names": ["clone"],
            "action": "SCMP_ACT_ERRNO",
            "args": [
                {"index": 0, "value": _CLONE_NEWUSER, "valueTwo": _CLONE_NEWUSER, "op": "SCMP_CMP_MASKED_EQ"}
            ],
        },
        # A filter cannot see this one's flags. The C library then falls back on `clone`.
        {"names": ["clone3"], "action": "SCMP_ACT_ERRNO", "errnoRet": errno.ENOSYS},
    ],
}
_MOUNTS = [
    ("/proc", "proc", "nosuid,noexec,nodev"),
    ("/dev", "tmpfs", "nosuid,mode=755,size=64m"),
    ("/dev/pts", "devpts", "nosuid,noexec,newinstance,ptmxmode=0666,mode=0620"),
    ("/dev/shm", "tmpfs", "nosuid,noexec,nodev,mode=1777,size=64m"),
]
_PERIOD_US = 100_000


def configuration(
    box: Path, cgroup: str, words: Sequence[str], env: Mapping[str, str], workdir: str, limits: Limits
) -> dict[str, Any]:
    """It has no network namespace of its own, since runc is started inside the sandbox's."""
    capabilities = [f"CAP_{each}" for each in CAPABILITIES]
    mounts = [
        {"destination": at, "type": kind, "source": kind, "options": how.split(",")}
        for at, kind, how in _MOUNTS
    ]
    caller = {"destination": "/run/rollout", "type": "bind", "source": str(box / "rollout")}
    return {
        "ociVersion": "1.0.2",
        "hostname": HOST_NAME,
        "root": {"path": str(box / "root")},
        "process": {
            "args": [*words],
            "env": [f"{name}={value}" for name, value in env.items()],
            "cwd": workdir,
            "user": {"uid": 0, "gid": 0},
            "capabilities": dict.fromkeys(["bounding", "effective", "permitted"], capabilities),
            "noNewPrivileges": True,
        },
        "mounts": [*mounts, caller | {"options": ["bind", "ro"]}],
        "linux": {
            "cgroupsPath": cgroup,  # It is relative, so the limits of whoever starts it apply too.
            "namespaces": [{"type": each} for each in ("pid", "ipc", "uts", "mount")],
            "resources": {
                "devices": [{"allow": False, "access": "rwm"}],
                "memory": {"limit": limits.memory_mib << 20},
                "cpu": {"quota": round(limits.cpus * _PERIOD_US), "period": _PERIOD_US},
                "pids": {"limit": limits.processes},
            },
            "seccomp": _SECCOMP,
            "maskedPaths": [f"/proc/{each}" for each in ("acpi", "kcore", "keys", "timer_list", "scsi")],
            "readonlyPaths": [f"/proc/{each}" for each in ("bus", "fs", "irq", "sys", "sysrq-trigger")],
        },
    }
