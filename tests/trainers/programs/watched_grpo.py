"""Runs examples/trainers/grpo.py as it is. It notes each group, and is killed at the point that DIE names."""

import json
import os
import runpy
import signal
import sys

import torch
from watched_agent import note

from rollbook import Runner

step = 0


def die_if(point):
    if os.environ.get("DIE") == f"{point} in step {step}":
        os.kill(os.getpid(), signal.SIGKILL)


def groups(self, *arguments, real=Runner.groups, **options):
    for group in real(self, *arguments, **options):
        samples = [sample for result in group.results for sample in result.samples]
        versions = {int(each.version) for sample in samples for each in sample.weight_versions}
        note("trained", key=group.key, step=step + 1, versions=sorted(versions), samples=len(samples))
        die_if("with half a batch")
        yield group


def publish(self, number, load, real=Runner.publish):
    global step
    step = number
    real(self, number, lambda: (die_if("with the engines paused"), load()))


def save(weights, *arguments, real=torch.save):
    die_if("before its weights are written")
    note("weights", step=step + 1, total=sum(each.double().abs().sum().item() for each in weights.values()))
    real(weights, *arguments)


Runner.groups, Runner.publish, torch.save = groups, publish, save
sys.argv.pop(0)
model = runpy.run_path(sys.argv[0], run_name="__main__")["model"]
if "PROBE" in os.environ:
    ids = torch.tensor(json.loads(os.environ["PROBE"]))
    note(
        "probed",
        logprobs=model(ids[None]).logits[0, :-1].log_softmax(-1)[range(len(ids) - 1), ids[1:]].tolist(),
    )
