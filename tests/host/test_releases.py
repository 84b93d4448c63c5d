import os
import subprocess

import msgspec

from rollbook.adapters.net.rpc import FORMAT
from rollbook.system.release import release
from tests.host.support import ROLLBOOK, is_listening, make_config, until

LATER = f"""
import sys
if any(word.startswith("rollbook.server.") for word in sys.orig_argv):
    from rollbook.adapters.net import rpc
    rpc._proof.__defaults__ = ({FORMAT + 1},)
"""


def test_a_node_refuses_to_start_beside_another_protocol_until_that_has_stopped(groups, port, tmp_path):
    config = make_config(tmp_path, port, 2, control="sqlite", sqlite=str(tmp_path / "control.db"))
    (tmp_path / "config.toml").write_bytes(msgspec.toml.encode(config))
    (tmp_path / "sitecustomize.py").write_text(LATER)
    node = [ROLLBOOK, "node", "--config", str(tmp_path / "config.toml"), "--host"]
    later = groups.start(*node, "h0", env=os.environ | {"PYTHONPATH": str(tmp_path)})
    until(lambda: is_listening(port) and (tmp_path / "h0" / "ledger").exists())

    refused = subprocess.run([*node, "h1"], capture_output=True, text=True, timeout=60)
    said, named = " ".join(refused.stderr.split()), f"rollbook {release()}, with protocol"
    assert refused.returncode == 1
    assert f"This is {named} {FORMAT}, but host h0 runs {named} {FORMAT + 1}." in said
    assert not (tmp_path / "h1").exists()

    groups.kill(later)
    groups.start(*node, "h1")
    until(lambda: is_listening(port + 20))
