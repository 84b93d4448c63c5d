import re
from pathlib import Path

from tests.support.cluster import running_cluster

README = Path(__file__).parents[2] / "README.md"


def test_the_first_example_runs_as_written(tmp_path, monkeypatch):
    [code] = re.findall(r"```python\n(.*?)```", README.read_text(), re.DOTALL)
    monkeypatch.chdir(tmp_path)
    with running_cluster(tmp_path / "run1") as cluster:
        exec(code, {})
        assert cluster.get("/v1/checkpoints/step-120").ok()["metadata"] == {"sandboxes": ["snap-1"]}
        assert [row["fate"] for row in cluster.get("/v1/calls").rows()] == ["delivered"]
        assert cluster.status()["timeline"] == 2
