"""[models.NAME] tables in a file."""

import pytest

from rollbook.config import ConfigError, load, load_models
from rollbook.host.local_config import Wishes, plan, store
from rollbook.server.logs import secrets_of

HEAD = 'token = "0123456789abcdef"\nhosts = [{ name = "a" }]\n'
JUDGE = '[models.judge]\nupstreams = ["http://judge"]\n'


def written(tmp_path, text):
    (path := tmp_path / "given.toml").write_text(text)
    return path


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        ("", "Name the model servers"),
        ('upstreams = ["http://a"]\n' + JUDGE, "`upstreams` goes in each table"),
        ('[engine]\nmodel = "a"\n' + JUDGE, "`model` goes in each table"),
        (JUDGE + 'aliases = ["judge"]', "'judge' is used twice"),
        (
            JUDGE + 'aliases = ["*"]\n[models.b]\nupstreams = ["http://b"]\naliases = ["*"]',
            r"'\*' is used twice",
        ),
        (JUDGE.replace("judge]", '"*"]'), "cannot name a table"),
        (JUDGE + "trains = false", "Did you mean `train`"),
        ("[models.judge]\ntrain = false", "missing required field `upstreams`"),
        (JUDGE.replace("http://", ""), "not an http"),
    ],
)
def test_unclear_tables_are_refused(tmp_path, text, complaint):
    with pytest.raises(ConfigError, match=complaint):
        load(written(tmp_path, HEAD + text))


def test_a_clusters_file_is_no_file_of_tables(tmp_path):
    with pytest.raises(ConfigError, match="takes only"):
        load_models(written(tmp_path, HEAD + JUDGE))


def test_a_table_has_its_own_secrets_and_tokenizer(tmp_path):
    (tmp_path / "words").mkdir()
    config = load(written(tmp_path, HEAD + JUDGE + 'api_key = "the-judges-own-key"\ntokenizer = "words"'))
    assert "the-judges-own-key" in secrets_of(config) and "own-key" not in repr(config.models)
    assert config.models["judge"].tokenizer == str(tmp_path / "words")


def test_up_keeps_tables_until_it_is_given_servers(tmp_path):
    def reopened(**wishes):
        store(tmp_path, (planned := plan(tmp_path, Wishes(**wishes))).config)
        assert planned.stub_port is None
        return {name: table.upstreams for name, table in planned.config.tables().items()}

    reopened(upstreams=("http://old",), engine={"model": "old"})
    assert (
        reopened(models=load_models(written(tmp_path, JUDGE))) == reopened() == {"judge": ["http://judge/v1"]}
    )
    assert reopened(upstreams=("http://new",)) == {"default": ["http://new/v1"]}
