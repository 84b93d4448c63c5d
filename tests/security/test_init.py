"""`rollbook init`, and hosts that run from what it wrote."""

import shutil
import ssl
from contextlib import closing

import msgspec
import pytest

from rollbook import Rollbook
from rollbook.config import ConfigError, load
from rollbook.host.doors import require_closed
from tests.host.etcd_cluster import etcd_cluster
from tests.host.support import Groups, make_config
from tests.security.support import (
    BODY,
    assert_etcd_is_closed,
    connection_to,
    new_certificates,
    rollbook,
    trusting,
)
from tests.support.cluster import ROLLBOOK, health
from tests.support.http import TRUSTED, bearer, fetch
from tests.support.ports import port_block
from tests.support.waiting import until

BY_HAND = """# Ours.
token = "0123456789abcdef"
upstreams = ["http://gpu0:8000/v1"]
hosts = [{name = "a"}, {name = "b", address = "192.0.2.2"}, {name = "c", address = "2001:db8::3"}]
"""


@pytest.fixture
def path(tmp_path):
    (tmp_path / "my run.toml").write_text(BY_HAND)
    return tmp_path / "my run.toml"


def check(path):
    require_closed(load(path), path)


def test_hosts_run_from_copies_of_the_files_and_outlast_the_loss_of_one(tmp_path, upstream):
    names = ["h2", "h3", "h4"]
    with port_block() as port, closing(Groups()) as groups:
        made, hosts = tmp_path / "made", ",".join(f"{name}=127.0.0.{name[1]}" for name in names)
        options = ["--host", hosts, "--upstream", upstream.url, "--workers", 1, "--port", port, "--https"]
        done = rollbook("init", "--config", made / "rollbook.toml", *options)
        config = load(made / "rollbook.toml")
        assert done.returncode == 0 and config.token not in done.stdout + done.stderr
        assert not any(each.stat().st_mode & 0o077 for each in made.rglob("*"))
        TRUSTED.load_verify_locations(made / "rollbook-tls" / "ca.pem")
        workers = {name: config.worker_urls(name)[0] for name in names}

        def start(name):
            home = shutil.copytree(made, tmp_path / name, ignore=shutil.ignore_patterns("*.key"))
            file = home / "rollbook.toml"  # These hosts share a machine, so each keeps to its address.
            file.write_text(f'listen = "127.0.0.{name[1]}"\ndir = "data"\n{file.read_text()}')
            return groups.start(ROLLBOOK, "node", "--config", file, "--host", name)

        def call(name):
            url = f"{workers[name]}/r/task-{name}/v1/chat/completions"
            return until(
                lambda: (a := fetch("POST", url, BODY, bearer(config.token))).status == 200 and a.id, url
            )

        nodes = {name: start(name) for name in names}
        until(lambda: all(map(health, workers.values())), "healthy hosts")
        assert_etcd_is_closed(config, new_certificates(tmp_path / "other"))
        address, peer_port = config.peer_endpoint("h3/k")
        with closing(
            connection_to(f"https://{address}:{peer_port}", trusting(config.certificates))
        ) as keeper:
            keeper.connect()
            with pytest.raises((ssl.SSLError, ConnectionError)):
                keeper.request("GET", "/")
                keeper.getresponse()

        first = call("h3")
        groups.kill(nodes["h2"])
        second = call("h4")
        shutil.rmtree(tmp_path / "h2")
        start("h2")
        until(lambda: all(map(health, workers.values())), "the host to be back")
        book = Rollbook.from_config(made / "rollbook.toml")
        with book.checkpoint("step-1"):
            pass
        assert {first, second} <= {row.id for row in book.checkpoint_calls("step-1")}
        assert "No shard needs" in rollbook("recover", "--config", made / "rollbook.toml").stdout


def test_a_host_can_use_other_certificates_for_its_clients_and_for_someone_elses_etcd(tmp_path, upstream):
    (tmp_path / "etcd").mkdir()
    with etcd_cluster(tmp_path / "etcd") as etcd, port_block() as port, closing(Groups()) as groups:
        config = make_config(
            tmp_path,
            port,
            1,
            upstreams=[upstream.url],
            certificates=new_certificates(tmp_path / "ours"),
            https=True,
            https_certificates=new_certificates(tmp_path / "public"),
            etcd=list(etcd.urls.values()),
            etcd_certificates=etcd.config.certificates,
        )
        (tmp_path / "c.toml").write_bytes(msgspec.toml.encode(config))
        groups.start(ROLLBOOK, "node", "--config", tmp_path / "c.toml", "--host", "h0")
        book = Rollbook.from_config(tmp_path / "c.toml")
        TRUSTED.load_verify_locations(book.ca)
        assert book.ca == str(tmp_path / "public" / "ca.pem")
        until(lambda: not book.status().problems(), "a whole cluster")
        assert fetch("POST", f"{book.base_url('task')}/chat/completions", BODY, bearer(config.token)).id


def test_real_addresses_are_refused_until_the_command_in_the_message_has_run(path):
    path.write_text(BY_HAND.replace("]\nhosts", ']\ndir = "data"\nhosts'))
    refusal = rollbook("node", "--config", path, "--host", "a")
    assert refusal.returncode == 1 and f"`rollbook init --config '{path}'`" in refusal.stderr
    assert not (path.parent / "data").exists()
    written = path.read_text()
    assert rollbook("init", "--config", path).returncode == 0
    check(path)
    assert path.read_text().endswith(written) and load(path).peer_folder


def test_real_addresses_cannot_opt_out(path):
    rollbook("init", "--config", path)
    path.write_text(path.read_text() + "encrypt_loopback = false\n")
    assert load(path).peer_folder
    path.write_text(path.read_text() + 'etcd = ["http://user:SECRET@e0:2379"]\n')
    with pytest.raises(ConfigError, match="http://e0:2379 would be reached unencrypted"):
        check(path)


def test_our_etcd_needs_certificates_on_loopback_too(path):
    path.write_text(BY_HAND.partition("hosts")[0] + 'hosts = [{name = "localhost"}]')
    with pytest.raises(ConfigError, match="open to every local process"):
        check(path)


def test_a_new_host_needs_a_new_certificate_from_the_same_ca(path):
    folder = path.with_name("my run-tls")
    rollbook("init", "--config", path)
    before = {file.name: file.read_bytes() for file in folder.iterdir()}
    assert "Kept" in rollbook("init", "--config", path).stdout
    path.write_text(path.read_text().replace('{name = "a"}', '{name = "a"}, {name = "New"}'))
    with pytest.raises(ConfigError, match=r"does not name New\. Run `rollbook init"):
        check(path)
    key = path.with_name("my run-tls-ca.key").rename(path.with_name("elsewhere"))
    assert "needs the CA's key" in rollbook("init", "--config", path).stderr
    key.rename(path.with_name("my run-tls-ca.key"))
    rollbook("init", "--config", path)
    check(path)
    assert [name for name in sorted(before) if (folder / name).read_bytes() == before[name]] == ["ca.pem"]


def test_a_new_certificate_keeps_the_names_that_running_agents_may_use(path):
    rollbook("init", "--config", path)
    first = path.read_text()
    path.write_text(first.replace('{name = "a"}', '{name = "a"}, {name = "old"}'))
    rollbook("init", "--config", path)
    path.write_text(first.replace('{name = "a"}', '{name = "a"}, {name = "new"}'))
    rollbook("init", "--config", path)
    path.write_text(first.replace('{name = "a"}', '{name = "a"}, {name = "old"}, {name = "new"}'))
    check(path)


@pytest.mark.parametrize("name", ["ca.pem", "cert.pem", "key.pem"])
def test_a_missing_or_damaged_file_is_named(path, name):
    rollbook("init", "--config", path)
    file = path.with_name("my run-tls") / name
    file.write_text("not PEM")
    with pytest.raises(ConfigError, match=name):
        check(path)
    file.unlink()
    with pytest.raises(ConfigError, match=f"has no {name}"):
        check(path)


def test_a_secret_that_every_user_can_read_is_refused(path, monkeypatch):
    rollbook("init", "--config", path)
    path.chmod(0o644)
    check(path)  # The test's folder is private.
    monkeypatch.setattr(type(path), "parents", [])
    with pytest.raises(ConfigError, match="chmod 600"):
        check(path)


@pytest.mark.parametrize(
    ("options", "complaint"),
    [
        ([], "at least one --host"),
        (["--host", "a", "--upstream", "gpu:8000"], "not an http"),
        (["--host", "a,a", "--upstream", "http://gpu/v1"], "same name"),
        (["--host", "a=10.0.0.1/24", "--upstream", "http://gpu/v1"], "not an IP address or a name"),
    ],
)
def test_a_mistake_is_named_and_writes_nothing(tmp_path, options, complaint):
    assert complaint in rollbook("init", *options, cwd=tmp_path).stderr
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(
    ("hosts", "options", "scheme"),
    [
        ("a,b,c", [], "https"),
        ("a=192.0.2.1", [], "https"),
        ("a,b,c", ["--no-https"], "http"),
        ("a=127.0.0.1", [], "http"),
    ],
)
def test_the_token_crosses_a_network_in_clear_only_if_the_operator_says_so(tmp_path, hosts, options, scheme):
    done = rollbook("init", "--host", hosts, "--upstream", "http://gpu/v1", *options, cwd=tmp_path)
    assert load(tmp_path / "rollbook.toml").worker_urls("a")[0].startswith(f"{scheme}://")
    assert ("ca.pem" in done.stdout) == (scheme == "https")
    check(tmp_path / "rollbook.toml")


@pytest.mark.parametrize(("line", "https"), [("", True), ("https = false\n", False)])
def test_a_file_that_is_written_by_hand_gets_https_unless_it_says_otherwise(path, line, https):
    path.write_text(BY_HAND + line)
    assert ("ca.pem" in rollbook("init", "--config", path).stdout) == https
    check(path)
    assert load(path).https is https


def test_a_file_that_does_not_choose_sends_no_token_in_clear(path):
    """An earlier release wrote the same for `--no-https`, so its agents may not be ready for TLS."""
    path.write_text(f'certificates = "tls"\n{BY_HAND}')
    path.chmod(0o600)
    assert rollbook("init", "--config", path).returncode == 0
    with pytest.raises(ConfigError, match=r"`https = true`.*`https = false`"):
        check(path)
    path.write_text(f"https = false\n{path.read_text()}")
    check(path)


def test_a_clusters_file_is_never_overwritten(path):
    assert "exists" in rollbook("init", "--config", path, "--host", "z", "--upstream", "http://gpu/v1").stderr
    assert path.read_text() == BY_HAND
