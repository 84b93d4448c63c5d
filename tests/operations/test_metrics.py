"""The metrics, alerts and dashboard, against a real cluster and a real Prometheus."""

import json
import re
import subprocess
import time
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.parse import urlencode

import yaml

from tests.operations.support import scrape, total
from tests.support.http import fetch
from tests.support.ports import port_block
from tests.support.waiting import until

ROOT = Path(__file__).parents[2]
PROMETHEUS = ROOT / "deploy" / "prometheus"
RULES = yaml.safe_load((PROMETHEUS / "alerts.yml").read_text())["groups"][0]["rules"]
PANELS = json.loads((ROOT / "deploy/grafana/dashboard.json").read_text())["panels"]
QUERIES = [target["expr"] for panel in PANELS for target in panel["targets"]]


def promtool(*arguments, text=None):
    done = subprocess.run(["promtool", *arguments], input=text, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def play(scene):
    """Three calls delivered, one of them unresolved and one held in a checkpoint, and a bad request."""
    agent, checkpoint = scene.agent(), scene.checkpoint()
    agent.turn()
    agent.messages[1]["content"] = "Something that the model never said."
    agent.turn()
    (exchange,) = checkpoint.hold(agent)
    time.sleep(0.3)
    checkpoint.commit().ok()
    agent.wait_for_fate(exchange.answer().id, "delivered")
    scene.cluster.wait_for_calls("sending", 0)
    assert agent.ask(messages=7).status == 400
    return checkpoint


def test_every_alert_fires_when_it_should_and_only_then():
    promtool("test", "rules", PROMETHEUS / "alerts_test.yml")
    tested = {test["name"] for test in yaml.safe_load((PROMETHEUS / "alerts_test.yml").read_text())["tests"]}
    assert tested == {f"{rule['alert']} {how}" for rule in RULES for how in ("fires", "stays quiet")}


def test_a_sum_over_the_workers_counts_everything_once(own_scene):
    cluster, checkpoint = own_scene.cluster, play(own_scene)
    pages = scrape(cluster)
    for page in pages:
        promtool("check", "metrics", text=page)
    assert total(pages, "rollbook_calls_total", outcome="taken") == 3
    for stage in "admission_wait", "generation", "reply_wait":
        assert total(pages, f"rollbook_{stage}_seconds_count") == 3
    assert total(pages, "rollbook_reply_wait_seconds_sum") >= 0.3
    assert total(pages, "rollbook_call_errors_total", status="400") == 1
    assert total(pages, "rollbook_cluster_workers", state="open") == len(pages) == 6
    assert total(pages, "rollbook_cluster_checkpoint_epoch") == checkpoint.show()["epoch"]
    assert total(pages, "rollbook_cluster_checkpoint_calls", kind="held") == 1
    assert total(pages, "rollbook_cluster_checkpoint_stall_seconds", step="closed") >= 0.3
    assert total(pages, "rollbook_cluster_checkpoint_refused") == 0

    names = set(re.findall(r"^# TYPE (rollbook_\w+)", "".join(pages), re.MULTILINE))
    documented = set(
        re.findall(r"^\| `(rollbook_\w+)", (ROOT / "docs/operations/monitoring.md").read_text(), re.MULTILINE)
    )
    assert names == documented, (
        "Correct docs/operations/monitoring.md. A rename also needs a line in CHANGELOG.md."
    )
    used = re.findall(r"\b(?:rollbook|process)_\w+", " ".join([*QUERIES, *(rule["expr"] for rule in RULES)]))
    assert set(used) <= set(re.findall(r"^\w+", "".join(pages), re.MULTILINE))

    late = own_scene.checkpoint()
    late.prepare(pause_limit_s=1)
    late.wait_until_refused()
    until(
        lambda: total(scrape(cluster), "rollbook_cluster_checkpoint_refused", reason="pause_limit") == 1, "it"
    )

    logged = [json.loads(line) for log in cluster.dir.glob("h*/node.log") for line in log.open()]
    (commit,) = [entry for entry in logged if entry.get("outcome") == "committed"]
    assert (commit["checkpoint"], commit["held"], commit["level"]) == (checkpoint.name, 1, "info")


@contextmanager
def prometheus(cluster, directory):
    """The example's configuration, with this cluster's workers and quicker timers. Gives its queries."""
    config = yaml.safe_load((PROMETHEUS / "prometheus.yml").read_text())
    config["global"] = {"scrape_interval": "2s", "evaluation_interval": "1s"}
    config["rule_files"] = [str(PROMETHEUS / name) for name in config["rule_files"]]
    targets = [worker.removeprefix("http://") for worker in cluster.workers]
    config["scrape_configs"][0]["static_configs"] = [{"targets": targets}]
    (directory / "prometheus.yml").write_text(yaml.safe_dump(config))
    (directory / "token").write_text(f"{cluster.token}\n")
    with port_block() as port:

        def query(expression):
            with suppress(ConnectionError):
                answer = fetch(
                    "GET", f"http://127.0.0.1:{port}/api/v1/query?{urlencode({'query': expression})}"
                )
                return answer.status != 503 and answer.ok()["data"]["result"]

        command = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data"]
        with subprocess.Popen([*command, f"--web.listen-address=127.0.0.1:{port}"], cwd=directory) as server:
            try:
                yield query
            finally:
                server.kill()


def test_prometheus_fills_every_panel_and_sees_the_reporters_host_die(own_scene, tmp_path):
    play(own_scene)
    with prometheus(own_scene.cluster, tmp_path) as query:
        for expression in QUERIES:
            filled = expression.replace("$job", "rollbook").replace("$__rate_interval", "1m")
            until(lambda: query(filled), f"data for {filled}")  # noqa: B023
        alerts = 'ALERTS{alertname!="RollbookDiskLow"}'  # That one depends on the machine.
        until(lambda: not query(alerts), lambda: f"no alerts: {query(alerts)}")
        own_scene.cluster.hosts[0].kill()
        until(lambda: query('ALERTS{alertname="RollbookHostDown", host="h0"}'), "an alert")
        until(lambda: query('sum(rollbook_cluster_workers{state="missing"}) == 2'), "one new reporter")


def test_a_refusal_that_closed_no_gate_does_not_count_once_the_attempt_has_committed(own_scene):
    cluster = own_scene.cluster
    epoch = cluster.post("/v1/checkpoints/a/prepare").ok()["epoch"]
    assert cluster.post("/v1/checkpoints/b/prepare").json["reason"] == "busy"
    cluster.post("/v1/checkpoints/a/commit").ok()
    until(lambda: total(scrape(cluster), "rollbook_cluster_checkpoint_epoch") == epoch, "the commit to show")
    assert total(scrape(cluster), "rollbook_cluster_checkpoint_refused") == 0
