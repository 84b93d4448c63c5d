"""What the tests of this folder share."""

import json
import subprocess

import typer
from prometheus_client.parser import text_string_to_metric_families

from rollbook.cli.main import app
from tests.support.cluster import ROLLBOOK

ROOT = typer.main.get_command(app)


def leaves(command, path=()):
    if not hasattr(command, "commands"):
        yield " ".join(path), command
    for name, child in getattr(command, "commands", {}).items():
        yield from leaves(child, (*path, name))


COMMANDS = dict(leaves(ROOT))


def options(name):
    return {option for parameter in COMMANDS[name].params for option in parameter.opts}


TOKEN = "token-0123456789abcdef"


def doctor(*arguments, exits, **options):
    command = [ROLLBOOK, "doctor", *map(str, arguments), "--json"]
    done = subprocess.run(command, capture_output=True, text=True, **options)
    assert done.returncode == exits and "Traceback" not in done.stderr, done.stdout + done.stderr
    assert TOKEN not in done.stdout and "hunter2" not in done.stdout
    findings = [json.loads(line) for line in done.stdout.splitlines()]
    assert all(bool(each["advice"]) == (each["level"] != "ok") for each in findings)
    return findings


def said(findings, check):
    chosen = [each for each in findings if each["check"] == check]
    return " ".join(f"[{each['level']}] {each['found']} {each['advice']}" for each in chosen)


def scrape(cluster):
    return [cluster.get("/metrics", at=worker).body.decode() for worker in cluster.workers]


def total(pages, name, **labels):
    families = [family for page in pages for family in text_string_to_metric_families(page)]
    samples = [sample for family in families for sample in family.samples if sample.name == name]
    return sum(sample.value for sample in samples if labels.items() <= sample.labels.items())
