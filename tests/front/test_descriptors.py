"""A worker takes no more calls than it has descriptors for, and lives through running out of them."""

import resource
import subprocess
import sys

import pytest

from rollbook.core import limits
from rollbook.server.http.intake import default_requests

WITH_NONE_LEFT = """
import os, resource
from rollbook.system import memory
memory.resident_bytes()
memory.give_back_memory()
resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
try:
    while True:
        os.dup(0)
except OSError:
    memory.into_huge_pages()
    assert memory.resident_bytes() > 0
"""


@pytest.mark.parametrize("files", [1024, 4096, 65536])
def test_open_calls_and_idle_connections_fit_in_the_descriptors(monkeypatch, files):
    monkeypatch.setattr(resource, "getrlimit", lambda _: (files, files))
    assert files / 8 < default_requests() and 3 * default_requests() + files / 4 < files


def test_plenty_of_descriptors_leave_the_usual_limit(monkeypatch):
    monkeypatch.setattr(resource, "getrlimit", lambda _: (2**20, 2**20))
    assert default_requests() == limits.WORKER_REQUESTS


def test_watching_memory_needs_no_new_descriptor():
    subprocess.run([sys.executable, "-c", WITH_NONE_LEFT], stdin=subprocess.DEVNULL, check=True, timeout=120)
