"""Compares the native module with its reference, under AddressSanitizer and UndefinedBehaviorSanitizer.

    python -m tests.native.fuzz seeded CASES [COMPILER_FLAG ...]    # needs cc and Python's headers
    python -m tests.native.fuzz guided SECONDS [COMPILER_FLAG ...]  # needs clang and atheris too

The flag `-U__SSE2__` builds what other processors than x86-64 run.
"""

import asyncio
import os
import random
import subprocess
import sys
import sysconfig
import tempfile
from pathlib import Path

from tests.native.inputs import case

ROOT = Path(__file__).parents[2]
HEADER = Path(sysconfig.get_path("include"), "Python.h")
STRICT = ["-Wall", "-Wextra", "-Wno-unused-parameter", "-Werror", "-DPy_LIMITED_API=0x030b0000"]


def runtime(mode):
    if mode == "seeded":
        return subprocess.check_output(["cc", "-print-file-name=libasan.so"], text=True).strip()
    import atheris

    return str(Path(atheris.path(), "asan_with_fuzzer.so"))


def sanitized(mode, amount, flags):
    compiler = ["cc"] if mode == "seeded" else ["clang", "-fsanitize=fuzzer-no-link"]
    with tempfile.TemporaryDirectory(prefix="rollbook-fuzz-") as folder:
        checks = ["-O1", "-g", "-fsanitize=address,undefined", "-fno-sanitize-recover=all", *STRICT]
        output = ["-shared", "-fPIC", "-o", f"{folder}/_rollbook_native.so"]
        source = ["-include", HEADER, *flags, ROOT / "native/scan.c"]
        subprocess.run([*compiler, *checks, *source, *output], check=True)
        loading = {"LD_PRELOAD": runtime(mode), "PYTHONPATH": folder, "PYTHONMALLOC": "malloc"}
        environment = os.environ | loading | {"ASAN_OPTIONS": "detect_leaks=0"}
        command = [sys.executable, "-m", "tests.native.fuzz", "inside", mode, str(amount), folder]
        subprocess.run(command, cwd=ROOT, env=environment, check=True)


def inside(mode, amount, folder):
    from tests.native import reference, writes

    assert reference.native.__file__.startswith(folder)
    rng = random.Random(1)
    if mode == "seeded":
        for _ in range(int(amount)):
            reference.compare(case(rng))
        asyncio.run(writes.compare(rng, int(amount)))
        return
    import atheris

    (corpus := Path(folder, "corpus")).mkdir()
    for number in range(500):
        (corpus / str(number)).write_bytes(case(rng))
    atheris.Setup(["fuzz", str(corpus), f"-max_total_time={amount}", "-max_len=600"], reference.compare)
    atheris.Fuzz()


if __name__ == "__main__":
    if sys.argv[1] == "inside":
        inside(*sys.argv[2:])
    else:
        sanitized(sys.argv[1], sys.argv[2], sys.argv[3:])
