"""Real servers, as `scripts/test-engines` installs them. They listen on loopback, and report to nobody.

To start one by hand: python -m tests.engines.real.servers vllm|sglang PORT [the server's options]
"""

import os
import signal
import subprocess
import sys
from contextlib import contextmanager, suppress
from http.client import HTTPException
from pathlib import Path

from tests.support.http import fetch
from tests.support.ports import port_block
from tests.support.waiting import until

HOME = Path(__file__).parents[3] / ".tools" / "engines"
MODEL = HOME / "model"
START_S = 900

_BOTH = {"OMP_NUM_THREADS": "1", "HF_HUB_OFFLINE": "1", "DO_NOT_TRACK": "1", "GLOO_SOCKET_IFNAME": "lo"}
_ENVIRONMENT = {
    "vllm": {
        "VLLM_TARGET_DEVICE": "cpu",
        "VLLM_SERVER_DEV_MODE": "1",
        "VLLM_NO_USAGE_STATS": "1",
        "VLLM_HOST_IP": "127.0.0.1",
        "VLLM_CPU_KVCACHE_SPACE": "2",
        "VLLM_CPU_OMP_THREADS_BIND": "nobind",
        "TORCHDYNAMO_DISABLE": "1",
    },
    "sglang": {
        "SGLANG_USE_CPU_ENGINE": "1",
        "SGLANG_HOST_IP": "127.0.0.1",
        "SGLANG_CPU_OMP_THREADS_BIND": "0",  # It must be set, but the kernel that would bind is absent.
        "TORCHDYNAMO_DISABLE": "1",
    },
}
_ARGUMENTS = {
    "vllm": ["vllm.entrypoints.cli.main", "serve", MODEL, "--enforce-eager"],
    "sglang": [
        *("sglang.launch_server", "--model-path", MODEL, "--device=cpu", "--attention-backend=torch_native"),
        *("--sampling-backend=pytorch", "--max-total-tokens=40000", "--enable-metrics", "--sleep-on-idle"),
    ],
}


def _command(name, port, options, model=MODEL):
    named = [f"--port={port}", "--host=127.0.0.1", "--served-model-name=m", "--dtype=float32"]
    arguments = [model if each == MODEL else each for each in _ARGUMENTS[name]]
    return [*map(str, [HOME / "python/bin/python", "-m", *arguments, *named, *options])]


def environment(name):
    return _BOTH | _ENVIRONMENT[name] | os.environ | {"PYTHONPATH": str(HOME / name)}


@contextmanager
def running(directory, name, *options, model=MODEL, **variables):
    """Gives its address."""
    log = directory / f"{name}.log"
    with port_block() as port, open(log, "wb") as output:
        root = f"http://127.0.0.1:{port}"
        child = subprocess.Popen(
            _command(name, port, options, model),
            env=environment(name) | variables,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )

        def answers():
            assert child.poll() is None, log.read_text()[-5000:]
            with suppress(OSError, HTTPException):
                return fetch("GET", f"{root}/health").status == 200 and root
            return None

        try:
            yield until(answers, lambda: log.read_text()[-5000:], START_S)
        finally:
            with suppress(ProcessLookupError):
                os.killpg(child.pid, signal.SIGKILL)
            child.wait()


if __name__ == "__main__":
    command = _command(sys.argv[1], sys.argv[2], sys.argv[3:])
    os.execve(command[0], command, environment(sys.argv[1]))
