"""The relay of `rollbook exec` holds nothing that keeps CRIU from taking an image."""

import pytest

from rollbook.relay import bundle
from rollbook.trainers.sandboxes import Caller
from tests.sandboxes.real.tour import PATIENCE_S
from tests.support.waiting import until

PROGRAM = """
import os, socket, time
relay = {"__name__": "relay"}
exec(open("relay.py").read(), relay)
door = socket.create_server(("127.0.0.1", 0))
agent, ours = socket.create_connection(door.getsockname()), door.accept()[0]
reading = relay["Reading"](ours, b"reply", closes=False)
ours.send(b"reply")
socket.create_connection(door.getsockname()).close(), door.accept()[0].close()
time.sleep(0.1)
print("ready", bool(reading._notice), flush=True)
while "copy" not in open(os.environ["ROLLOUT_FILE"]).read():
    time.sleep(0.05)
print(agent.recv(5), reading.wait(bool))
"""


@pytest.mark.xdist_group("criu")
@pytest.mark.parametrize("platform", ["criu"], indirect=True)
def test_an_image_is_taken_while_it_waits_for_its_agent_to_read_and_other_connections_end(driver):
    first, copy = (Caller("http://rollbook.invalid/r/a", key) for key in ("first", "copy"))
    driver.start("a", ["python3", "-c", PROGRAM], first, files={"relay.py": bundle.source().encode()})
    until(lambda: b"ready True" in driver.output("a"), lambda: driver.output("a").decode(), PATIENCE_S)
    driver.snapshot("a", "s")
    driver.wait_until_restorable("s")
    driver.restore("b", "s", copy)
    until(lambda: driver.state("b") != "running", "its end", PATIENCE_S)
    assert driver.output("b").endswith(b"b'reply' True\n")
