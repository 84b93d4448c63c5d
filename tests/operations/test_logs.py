import json
import logging
import subprocess
import sys

import pytest

from rollbook.config import Config, Engine, Host
from rollbook.server import logs
from tests.support.waiting import PATIENCE_S

TOKEN = "token-0123456789abcdef"
ODD = 'a\n{"level": "error"}\r\x1b[2J\u2028\x85\udc80 %s'


def line(config, *, as_json, message, error=None):
    try:
        raise ValueError(error)
    except ValueError:
        trace = sys.exc_info() if error else None
    record = logging.LogRecord("rollbook.x", logging.WARNING, "", 0, "Saw %s", (message,), trace)
    record.fields = {"rollout": message, "status": 409}
    return logs.Lines("h0/w1", logs.secrets_of(config), as_json=as_json).format(record)


def test_users_text_stays_in_its_value():
    config = Config(TOKEN, [Host("a")], ["http://gpu/v1"])
    printed = line(config, as_json=True, message=ODD, error=ODD)
    entry = json.loads(printed)
    assert printed.isascii() and printed.isprintable()
    assert (entry["level"], entry["msg"], entry["rollout"]) == ("warning", f"Saw {ODD}", ODD)
    assert ODD in entry["stacktrace"] and entry["status"] == 409
    first, *trace = line(config, as_json=False, message=ODD, error=ODD).splitlines()
    assert first.isprintable() and all(each.isprintable() and each.startswith("    ") for each in trace)


@pytest.mark.parametrize("as_json", [True, False])
def test_no_secret_of_the_configuration_is_logged(as_json):
    for config, secret in [
        (Config(TOKEN, [Host("a")], ["http://gpu/v1"]), TOKEN),
        (Config(TOKEN, [Host("a")], ["http://gpu/v1"], engine=Engine('sk-"hidden-key')), 'sk-"hidden-key'),
        (Config(TOKEN, [Host("a")], ["http://me:hidden%40word@gpu/v1"]), "hidden@word"),
        (Config(TOKEN, [Host("a")], ["http://gpu/v1"]), "http://me:hidden@set-later/v1"),
    ]:
        printed = line(config, as_json=as_json, message=secret, error=secret)
        assert "[secret]" in printed and "hidden" not in printed and TOKEN not in printed


def test_a_log_that_takes_nothing_does_not_stop_its_process():
    program = """
import logging
from rollbook.server import logs
from rollbook.config import Config, Host
logs.start("h0", Config("a-token-for-tests", [Host("a")], ["http://gpu/v1"]))
for _ in range(20_000):
    logging.info("%s", "x" * 100)
"""
    with subprocess.Popen([sys.executable, "-c", program], stderr=subprocess.PIPE) as process:
        try:
            assert process.wait(PATIENCE_S) == 0
        finally:
            process.kill()
        assert json.loads(process.stderr.readline())["msg"] == "x" * 100
