"""A reader who follows one page, with a shell and a Python prompt in an empty folder."""

import os
import re
import subprocess
import sys
from contextlib import ExitStack
from functools import cached_property
from pathlib import Path

from rollbook import Rollbook
from tests.docs import stand_ins
from tests.docs.pages import ROOT
from tests.support.cluster import health
from tests.support.ports import listening, port_block
from tests.support.s3 import running_s3
from tests.support.waiting import PATIENCE_S, until

STATE = ".shell-state"


class Session(ExitStack):
    def __init__(self, directory):
        super().__init__()
        self.directory = directory
        self.names = stand_ins.functions()
        self._environment = {
            name: value for name, value in os.environ.items() if not name.startswith(("AWS_", "ROLLBOOK_"))
        }
        self._environment["PATH"] = f"{Path(sys.executable).parent}:{os.environ['PATH']}:/usr/sbin"
        self._environment |= {"TMPDIR": str(directory), "no_proxy": "127.0.0.1", "NO_PROXY": "127.0.0.1"}
        self._ports, self._servers, self._machines = {}, {}, []
        (directory / STATE).touch()
        (directory / "snapshot-sandboxes").write_text(stand_ins.SNAPSHOT_SCRIPT)
        (directory / "snapshot-sandboxes").chmod(0o700)

    def port(self, written):
        """A free one for each that the page names."""
        if written not in self._ports:
            self._ports[written] = self.enter_context(port_block())
        return self._ports[written]

    @cached_property
    def model_server(self):
        self.command("rollbook stub --port 8000")
        return f"http://127.0.0.1:{self.port(8000)}"

    def start_s3(self):
        self._environment |= self.enter_context(running_s3())

    def start_run(self):
        self.command("rollbook up --dir run1")
        self.names |= stand_ins.run_under_way(self.names["book"], self.directory / "run1")

    def follow(self, block):
        if block.language == "python":
            exec(compile(stand_ins.localize(block.code, self), block.place, "exec"), self.names)
        elif block.language == "json":
            (self.directory / "script.json").write_text(block.code)  # The only JSON that a command reads.
        elif block.language in ("sh", "console"):
            for index, written in enumerate(block.commands):
                line, _, comment = written.partition(" # ")
                if block.shortened and index == 0:
                    line += f" {block.shortened}"
                if fails := re.search(r"Exits (\d)", comment):
                    line += f"; (($? == {fails[1]}))"
                self.command(line)

    def command(self, written):
        if written.startswith("rollbook up") and "--port" not in written:
            written += " --port 8400"
        line = stand_ins.localize(written, self)
        if line.startswith("rollbook up"):
            self._up(line)
        elif line.startswith("rollbook stub"):
            self._serve("stub", line, lambda: listening(self.port(8000)))
        elif line.startswith(("nginx", "haproxy")):
            self._proxy(line)
        elif line.startswith("rollbook init --host"):
            self._run(line)
            self._machines = stand_ins.bring_here(self.directory / "rollbook.toml", self.port("machines"))
            self._run("rollbook init --config rollbook.toml")
        elif line.startswith("rollbook doctor --config"):
            self._run(f"{line} --host {self._machines[0]}")
        elif line.startswith("rollbook node"):
            for name in self._machines:
                self._serve(name, f"{line} --host {name}", lambda: True)
            until(lambda: self._bash("rollbook status --config rollbook.toml").wait() == 0, self._output)
        else:
            self._run(line)

    def _up(self, line):
        name = re.search(r"--dir (\S+)", line)[1]
        self._serve(name, line, (self.directory / name / "cluster.json").exists)
        self.names.setdefault("book", Rollbook.from_dir(self.directory / name))

    def _proxy(self, line):
        path = re.search(r"examples/proxies/[\w.]+", line)[0]
        (self.directory / path).parent.mkdir(parents=True, exist_ok=True)
        (self.directory / path).write_text(stand_ins.localize((ROOT / path).read_text(), self))
        self._serve("proxy", line, lambda: health(f"http://127.0.0.1:{self.port(8080)}"))

    def _serve(self, name, line, ready):
        """Leaves it running, as in a terminal of its own, in place of the last one of that name."""
        if name in self._servers:
            stop(self._servers[name])
        server = self._servers[name] = self._bash(f"exec {line}")
        self.callback(stop, server)
        until(lambda: server.poll() is not None or ready(), self._output, 2 * PATIENCE_S)
        assert server.poll() is None, self._output()

    def _run(self, line):
        shell = self._bash(f"{line} || exit\n{{ export -p; declare -f; }} >{STATE}")
        self.callback(stop, shell)
        assert shell.wait() == 0, self._output()

    def _bash(self, script):
        with open(self.directory / "output", "a") as output:
            print(f"$ {script.splitlines()[0]}", file=output, flush=True)
            return subprocess.Popen(
                ["bash", "-o", "pipefail", "-c", f". ./{STATE}\n{script}"],
                cwd=self.directory,
                env=self._environment,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                start_new_session=True,
            )

    def _output(self):
        return (self.directory / "output").read_text(errors="replace")[-4000:]


def stop(process):
    if process.poll() is None:
        process.terminate()
        process.wait(2 * PATIENCE_S)
