"""Compiles the native module into the wheel, with the compiler that the `ziglang` build dependency brings.

The module lies beside the package, so an editable install writes nothing into the checkout.
"""

import os
import subprocess
import sys
import sysconfig
import tempfile
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

MODULE = "_rollbook_native.abi3.so"
FLAGS = ("-std=c11", "-O2", "-g0", "-mcpu=baseline", "-shared", "-fPIC", "-Wall", "-Werror")
NO_LIBRARIES = ("-ffreestanding", "-nostdlib", "-fno-stack-protector", "-Wl,-undefined,dynamic_lookup")
"""It needs only what the interpreter has loaded, so the machine needs no C library's headers."""


class Native(BuildHookInterface[Any]):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        self._folder = tempfile.TemporaryDirectory(prefix="rollbook-build-")
        folder = self._folder.name
        source, built = Path(self.root, "native", "scan.c"), Path(folder, MODULE)
        subprocess.run(
            [sys.executable, "-m", "ziglang", "cc", *FLAGS, *NO_LIBRARIES, source, "-o", built],
            env=os.environ | {"ZIG_GLOBAL_CACHE_DIR": folder, "ZIG_LOCAL_CACHE_DIR": folder},
            check=True,
        )
        platform = sysconfig.get_platform().replace("-", "_").replace(".", "_")
        build_data |= {"pure_python": False, "tag": f"cp311-abi3-{platform}"}
        build_data["force_include"][str(built)] = MODULE

    def finalize(self, version: str, build_data: dict[str, Any], artifact_path: str) -> None:
        self._folder.cleanup()
