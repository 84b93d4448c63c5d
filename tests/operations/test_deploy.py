"""The deployment examples still agree with the product. deploy/README.md says how far each has been run."""

import re
import shlex
import subprocess
from pathlib import Path

import yaml

from rollbook.config import load
from rollbook.host.doors import require_closed
from rollbook.host.node import longest_drain_s
from tests.operations.support import COMMANDS
from tests.support.cluster import ROLLBOOK

DEPLOY = Path(__file__).parents[2] / "deploy"


def initialized(directory):
    line = re.search(r"^rollbook (init .*)", (DEPLOY / "README.md").read_text(), re.MULTILINE)[1]
    subprocess.run([ROLLBOOK, *shlex.split(line)], cwd=directory, check=True, capture_output=True)
    return load(directory / "rollbook.toml")


def test_a_pod_gets_what_its_node_needs(tmp_path):
    initialized(tmp_path)
    headless, agents, _, hosts = yaml.safe_load_all((DEPLOY / "kubernetes/rollbook.yaml").read_text())
    pod = hosts["spec"]["template"]["spec"]
    (container,), secret = pod["containers"], pod["volumes"][0]["secret"]
    for item in secret["items"]:
        mounted = tmp_path / "mounted" / item["path"]
        mounted.parent.mkdir(exist_ok=True)
        mounted.write_bytes((tmp_path / item["path"]).read_bytes())
        mounted.chmod(secret["defaultMode"])
    config = load(path := tmp_path / "mounted/rollbook.toml")
    require_closed(config, path)

    names = [f"{hosts['metadata']['name']}-{n}" for n in range(hosts["spec"]["replicas"])]
    assert [(host.name, host.address) for host in config.hosts] == [
        (name, f"{name}.{headless['metadata']['name']}") for name in names
    ]
    ports = [config.http_endpoint(names[0], index)[1] for index in range(config.workers)]
    assert [each["port"] for each in agents["spec"]["ports"]] == ports
    assert [each["containerPort"] for each in container["ports"]] == ports
    assert config.https and container["readinessProbe"]["httpGet"]["scheme"] == "HTTPS"
    assert f"{agents['metadata']['name']}.default.svc" in config.certified_names()
    # A node sets the mode of its directory, which it could not do to the volume's own.
    assert Path(config.dir).parent == Path(container["volumeMounts"][1]["mountPath"])
    assert config.archive and pod["terminationGracePeriodSeconds"] > config.notice_s + longest_drain_s(config)
    COMMANDS["node"].make_context("node", container["args"][1:])


def test_the_unit_starts_a_node_and_lets_it_drain(tmp_path):
    unit = dict(re.findall(r"^(\w+)=(.*)", (DEPLOY / "systemd/rollbook.service").read_text(), re.MULTILINE))
    _, command, *arguments = shlex.split(unit["ExecStart"])
    COMMANDS[command].make_context(command, arguments)
    config = initialized(tmp_path)
    assert float(unit["TimeoutStopSec"]) > config.notice_s + longest_drain_s(config)


def test_the_slurm_script_is_sound_shell():
    subprocess.run(["bash", "-n", DEPLOY / "slurm/rollbook.sbatch"], check=True)
