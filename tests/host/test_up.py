import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
from contextlib import closing
from urllib.parse import urlsplit

import pytest

from rollbook import Rollbook
from rollbook.config import ConfigError
from rollbook.host.local_config import Wishes, plan
from tests.host.support import ROLLBOOK, group_members, is_listening, running_in, until
from tests.support.cluster import running_cluster
from tests.support.http import bearer, fetch
from tests.support.ports import listening


@pytest.fixture
def directory(tmp_path):
    return tmp_path / "my run é"


@pytest.fixture
def up(groups, directory):
    def start(*flags):
        path = directory / "cluster.json"
        path.unlink(missing_ok=True)
        process = groups.start(ROLLBOOK, "up", "--dir", directory, *flags)
        until(lambda: path.exists() or process.poll() is not None)
        return process, json.loads(path.read_text())

    return start


def healthy_pid(url):
    with closing(http.client.HTTPConnection(url.removeprefix("http://"), timeout=30)) as connection:
        try:
            connection.request("GET", "/healthz")
            response = connection.getresponse()
        except ConnectionError:
            return None
        return json.load(response)["pid"] if response.status == 200 else None


def refusal(directory, *flags):
    command = [ROLLBOOK, "up", "--dir", directory, *map(str, flags)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert done.returncode == 1
    return done.stderr


@pytest.mark.parametrize("control", ["sqlite", "etcd"])
def test_a_cluster_starts_takes_a_host_back_stops_and_reopens(up, groups, directory, port, control):
    process, cluster = up("--port", port, "--workers", 1, "--control", control)
    assert (directory / "cluster.json").stat().st_mode & 0o777 == 0o600
    assert [host["name"] for host in cluster["hosts"]] == ["h0", "h1", "h2"]
    assert is_listening(port + 999)
    for host in cluster["hosts"]:
        assert os.getpgid(healthy_pid(host["workers"][0])) == host["pid"]
        assert not any(cluster["token"] in command for command in group_members(host["pid"]).values())

    lost, frozen, _ = cluster["hosts"]
    os.killpg(lost["pid"], signal.SIGKILL)
    until(lambda: not group_members(lost["pid"]))
    shutil.rmtree(lost["dir"])
    revived = groups.start(*lost["command"])
    assert os.getpgid(until(lambda: healthy_pid(lost["workers"][0]))) == revived.pid
    assert (directory / "h0" / "node.log").read_text()
    revived.terminate()
    assert revived.wait(60) == 0

    os.killpg(frozen["pid"], signal.SIGSTOP)
    process.terminate()
    assert process.wait(60) == 0
    assert not any(group_members(host["pid"]) for host in cluster["hosts"])
    assert not is_listening(port + 999)
    until(lambda: not running_in(directory))

    _, reopened = up()
    assert reopened["token"] == cluster["token"]
    assert [host["workers"] for host in reopened["hosts"]] == [host["workers"] for host in cluster["hosts"]]


def test_a_directory_in_use_is_refused_and_killing_up_leaves_nothing(up, directory, port):
    process, cluster = up("--port", port, "--hosts", 1, "--workers", 1, "--control", "etcd")
    assert "in use by another `rollbook up`" in refusal(directory)
    assert json.loads((directory / "cluster.json").read_text()) == cluster
    process.kill()
    until(lambda: not running_in(directory) and not is_listening(port + 999))


def test_a_busy_port_is_named(directory, port):
    with socket.create_server(("127.0.0.1", port + 999)):
        assert f"port {port + 999} " in refusal(directory, "--port", port)


def test_a_part_that_fails_to_start_stops_the_rest(directory, port):
    said = refusal(directory, "--port", port, "--hosts", 1, "--stub-args", "--no-such-flag")
    assert "The stub model exited" in said
    assert "--no-such-flag" in said
    assert not (directory / "cluster.json").exists()
    until(lambda: not running_in(directory))


def test_the_number_of_shards_is_chosen_once(up, groups, directory, port):
    process, _ = up("--port", port, "--workers", 1, "--keepers", 2, "--shards", 7)
    status = subprocess.run([ROLLBOOK, "status", "--dir", directory, "--json"], capture_output=True)
    assert len(json.loads(status.stdout)["shards"]) == 7
    process.terminate()
    process.wait()
    again = subprocess.run([ROLLBOOK, "up", "--dir", directory, "--shards", "8"], capture_output=True)
    assert again.returncode == 1 and b"created with --shards 7" in again.stderr


def test_listen_moves_every_url_to_that_address_and_a_reopening_keeps_or_changes_it(tmp_path):
    with running_cluster(tmp_path / "run", hosts=1, workers=1, options=["--listen", "127.0.0.2"]) as cluster:
        assert Rollbook.from_dir(cluster.dir).base_url("r").startswith("http://127.0.0.2:")
        assert not listening(urlsplit(cluster.workers[0]).port)
        assert plan(cluster.dir, Wishes()).config.listen == "127.0.0.2"
        cluster.stop()
        cluster.add_options("--listen", "127.0.0.3")
        cluster.start()
        book = Rollbook.from_dir(cluster.dir)
        url = f"{book.base_url('r')}/chat/completions"
        body = {"model": "m", "messages": [{"role": "user", "content": "Hi"}], "stub": {"latency_s": 0}}
        assert url.startswith("http://127.0.0.3:") and fetch("POST", url, body, bearer(book.key("r"))).ok()


@pytest.mark.parametrize(("listen", "address"), [("0.0.0.0", "127.0.0.1"), ("10.81.0.1", "10.81.0.1")])
def test_beyond_loopback_the_ports_between_hosts_need_certificates(tmp_path, listen, address):
    config = plan(tmp_path, Wishes(listen=listen)).config
    assert config.peer_folder and (config.listen, config.addresses()) == (listen, [address])
    with pytest.raises(ConfigError, match="IPv4 address"):
        plan(tmp_path, Wishes(listen=f"{listen}:8400"))
