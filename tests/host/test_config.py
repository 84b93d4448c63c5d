import msgspec
import pytest

from rollbook.config import ConfigError, load
from rollbook.host.init import initialize
from rollbook.host.local_config import CONFIG_NAME, Wishes, plan

MINIMAL = """
token = "0123456789abcdef"
upstreams = ["http://gpu0:8000/v1"]
hosts = [{name = "a"}, {name = "b"}, {name = "c", address = "fd00::3"}, {name = "d"}]
"""
PLACEHOLDERS = ["${ROLLBOOK_TOKEN}", "$MY_ROLLBOOK_TOKEN", "$(cat /run/token)", "{{ rollbook_token }}"]
PLACEHOLDERS += ["<your secret token>", "16 characters or more", "at-least-16-characters"]


def written(tmp_path, text):
    (tmp_path / "c.toml").write_text(text)
    return tmp_path / "c.toml"


def store(directory, **wishes):
    config = plan(directory, Wishes(**wishes)).config
    (directory / CONFIG_NAME).write_bytes(msgspec.toml.encode(config))
    return config


def test_a_minimal_file_gives_three_etcd_members(tmp_path):
    config = load(written(tmp_path, MINIMAL))
    assert list(config.etcd_members()) == ["a", "b", "c"]
    assert config.worker_urls("c")[1] == "http://[fd00::3]:8401"


def test_only_a_new_cluster_needs_enough_hosts_for_its_shards(tmp_path):
    assert load(written(tmp_path, MINIMAL + "shards = 129")).shards == 129
    with pytest.raises(ConfigError, match="`shards` is at most 32 for each host"):
        store(tmp_path, hosts=4, shards=129)
    with pytest.raises(ConfigError, match="`shards` is at most 32 for each host"):
        initialize(tmp_path / "new.toml", {"hosts": [{"name": "a"}], "upstreams": ["http://b"], "shards": 33})


def test_paths_are_relative_to_the_file(tmp_path):
    config = load(written(tmp_path, MINIMAL + 'dir = "data"\ncontrol = "sqlite"\nsqlite = "control.db"'))
    assert (config.host_dir("a"), config.sqlite) == (tmp_path / "data", str(tmp_path / "control.db"))


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        (MINIMAL + "wrokers = 2", "wrokers"),
        (MINIMAL + "port = 65530", "below 65536"),
        (MINIMAL + 'dns_name = "https://book.example:8400"', "no scheme or port"),
        (MINIMAL.replace('"d"', '"d", port = 9000') + 'dns_name = "book.example"', "the same `port`"),
        (MINIMAL + 'control = "sqlite"', "go together"),
        (MINIMAL + 'etcd = ["e0:2379"]', "not an http"),
        (MINIMAL.replace('"d"', '"a"'), "same name"),
        (MINIMAL.replace("fd00::3", "a"), "Hosts a and c both use port 8400"),
        ("token = ", "c.toml"),
        *((MINIMAL.replace("0123456789abcdef", text), "placeholder") for text in PLACEHOLDERS),
        *((MINIMAL.replace("cdef", f"cdef{end}"), "no header can carry") for end in (" ", r"\n", r"\u00a0")),
        (MINIMAL + "wrokers = 2", "Did you mean `workers`[?]"),
        (MINIMAL + "[engine]\nworkers = 2", "`workers` before the first"),
        (MINIMAL + 'api_key = "x"', "`api_key` under"),
        (MINIMAL + 'drain_s = "30"', "drain_s"),
        (MINIMAL + "worker_buffer_mib = 1", "worker_buffer_mib"),
        (MINIMAL + "dir = /data\nport = 1", "line 5.*`dir`"),
        (MINIMAL + "workers: 2", "`workers`"),
        (MINIMAL.replace(":8000", ":80OO"), "`upstreams`"),
    ],
)
def test_a_mistake_is_named(tmp_path, text, complaint):
    with pytest.raises(ConfigError, match=complaint):
        load(written(tmp_path, text))


def test_reopening_keeps_what_is_not_given(tmp_path):
    first = store(tmp_path, hosts=5, workers=3, port=9000, upstreams=("http://gpu/v1",), rebuild_after_s=7)
    again = plan(tmp_path, Wishes())
    assert (again.config, again.stub_port) == (first, None)


def test_the_stub_and_the_hosts_move_with_the_port(tmp_path):
    first = store(tmp_path, port=9000)
    moved = plan(tmp_path, Wishes(port=11000))
    assert moved.config.token == first.token
    assert moved.config.worker_urls("h1") == ["http://127.0.0.1:11007", "http://127.0.0.1:11008"]
    assert (moved.stub_port, moved.config.upstreams) == (11999, ["http://127.0.0.1:11999/v1"])


@pytest.mark.parametrize("wish", [{"hosts": 4}, {"workers": 1}, {"control": "sqlite"}, {"port": 9000}])
def test_a_conflicting_flag_is_named(tmp_path, wish):
    store(tmp_path, control="etcd")
    with pytest.raises(ConfigError, match=f"created with --{next(iter(wish))} "):
        plan(tmp_path, Wishes(**wish))


@pytest.mark.parametrize(
    ("wish", "complaint"),
    [
        ({"hosts": 100, "workers": 4}, "need 1100 ports"),
        ({"port": 65000}, "64536 at most"),
        ({"hosts": 3, "shards": 97}, "which makes 96"),
        ({"upstreams": ("gpu:8000",)}, "not an http"),
        ({"rebuild_after_s": 0}, "rebuild_after_s"),
    ],
)
def test_an_impossible_wish_is_refused(tmp_path, wish, complaint):
    with pytest.raises(ConfigError, match=complaint):
        plan(tmp_path, Wishes(**wish))


def test_data_without_its_configuration_is_left_alone(tmp_path):
    (tmp_path / "h0").mkdir()
    with pytest.raises(ConfigError, match=r"no rollbook\.toml"):
        plan(tmp_path, Wishes())
