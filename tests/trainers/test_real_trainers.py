"""Each job is killed, and run again. It must train on every prompt once, and lose no saved call."""

import json
import os
import subprocess
from contextlib import ExitStack

import pytest
from aiohttp import web
from huggingface_hub import snapshot_download

from rollbook.stub.answers import Engine
from rollbook.stub.model import LogNormal, Model
from rollbook.stub.server import make_app
from rollbook.stub.vocabulary import Real
from tests.engines.support import SMOL
from tests.support.cluster import running_cluster
from tests.support.threaded import serving
from tests.trainers.jobs import (
    ENVIRONMENTS,
    EXAMPLES,
    GROUP,
    PATIENCE_S,
    PROGRAMS,
    REAL_SERVER,
    Job,
    distance,
)

pytestmark = [
    pytest.mark.skipif("ROLLBOOK_TEST_TRAINERS" not in os.environ, reason="Run scripts/test-trainers."),
    pytest.mark.timeout(2 * PATIENCE_S),
]


@pytest.fixture(scope="session")
def model(tmp_path_factory):
    if REAL_SERVER:
        return snapshot_download(SMOL, allow_patterns=["*.json", "*.txt", "model.safetensors"])
    folder = tmp_path_factory.mktemp("model")
    subprocess.run(
        [ENVIRONMENTS / "trl/bin/python", PROGRAMS / "tiny_model.py", SMOL, folder],
        env=os.environ | {"PYTHONDONTWRITEBYTECODE": ""},
        check=True,
    )
    return folder


def stub():
    async def accept(_):
        return web.Response()

    app = make_app(Model(tokens=LogNormal(8, 16), vary=True), engine=Engine(vocabulary=Real(SMOL)))
    app.router.add_post("/collective_rpc", accept)
    app.router.add_post("/reset_prefix_cache", accept)
    return app


@pytest.fixture
def new_job(tmp_path):
    with ExitStack() as stack:

        def new(trainer, prompts):
            server = REAL_SERVER or stack.enter_context(serving(stub()))
            # verl's adapter must name its server. The cluster's own stub gives ids that no model has.
            upstreams = [f"{server}/v1"] if trainer == "trl" else []
            cluster = stack.enter_context(
                running_cluster(tmp_path / "run", hosts=1, workers=1, upstreams=upstreams)
            )
            job = Job(tmp_path, cluster, server, trainer, prompts)
            stack.callback(job.kill)
            return job

        yield new


def check_on_policy(job, samples):
    for sample in samples:
        assert job.versions(sample["rollout"]) == {sample["step"] - 1}


def test_trl_goes_on_with_the_rollouts_of_the_step_that_it_was_killed_in(new_job, model):
    job = new_job("trl", 8)
    settings = {"per_device_train_batch_size": 2, "gradient_accumulation_steps": 2, "beta": 0.01}
    settings |= {"eval_strategy": "steps", "eval_steps": 2, "per_device_eval_batch_size": 2}
    command = "python", PROGRAMS / "trl_job.py", job.cluster.dir, model, job.prompts, json.dumps(settings)

    job.start(*command, stuck=[5])
    job.wait_for(lambda: (job.checkpoints / "checkpoint-2" / "trainer_state.json").exists())
    job.wait_for(lambda: len(job.stuck_in("checkpoint-2")) == GROUP)
    job.kill()
    under_way = job.stuck_in("checkpoint-2")
    job.start(*command)
    job.wait()

    samples = job.check(resumed_from=2, prompts=8, under_way=under_way)
    check_on_policy(job, samples)
    assert max(distance(each, "scores", "alone") for each in samples) < 1e-3
    if REAL_SERVER:
        assert max(distance(each, "scores", "logprobs") for each in samples) < 1e-2


def test_trl_on_two_ranks_is_killed_in_a_save_between_the_steps_of_one_batch(new_job, model):
    job = new_job("trl", 8)
    settings = {"per_device_train_batch_size": 2, "steps_per_generation": 4, "ddp_backend": "gloo"}
    launch = (
        "python",
        "-m",
        "torch.distributed.run",
        "--standalone",
        "--local-addr=127.0.0.1",
        "--nproc-per-node=2",
    )
    command = *launch, PROGRAMS / "trl_job.py", job.cluster.dir, model, job.prompts, json.dumps(settings)

    job.start(*command, HANG_IN_STEP="3")
    job.wait_for(lambda: len(job.notes(0, "hung")) == 2)
    job.kill()
    job.start(*command)
    job.wait()

    samples = job.check(resumed_from=2, prompts=8, under_way={})
    assert job.notes(1, "agents") == []
    assert max(distance(each, "scores", "alone") for each in samples) < 1e-3


def verl(job, model, *settings):
    return (
        *(
            EXAMPLES / "verl_on_cpu.sh",
            job.cluster.dir,
            model,
            job.prompts,
            "rollbook.agent=watched_agent.agent",
        ),
        *("+rollbook.save_every_s=0.5", "+rollbook.keep_rollouts=true", "data.shuffle=false"),
        *("trainer.default_local_dir=checkpoints", "trainer.checkpoint_callback_class=verl_watcher.Watcher"),
        *("actor_rollout_ref.actor.optim.lr=1e-4", "trainer.max_actor_ckpt_to_keep=2", *settings),
    )


def saved_step(job):
    tracker = job.checkpoints / "latest_checkpointed_iteration.txt"
    return tracker.exists() and tracker.read_text()


def test_verl_goes_on_with_rollouts_that_span_its_steps(new_job, model):
    job = new_job("verl", 14)
    command = verl(job, model, "trainer.v1.trainer_mode=colocate_async", "trainer.total_training_steps=6")

    job.start(*command, stuck=[1, *range(5, 12)])
    job.wait_for(lambda: saved_step(job) == "2" and len(job.stuck_in("global_step_2")) == 4 * GROUP)
    job.kill()
    under_way = job.stuck_in("global_step_2")
    job.start(*command, stuck=range(10, 14))
    job.wait_for(lambda: saved_step(job) == "5")
    (job.runs[1] / "fail").touch()  # verl by itself would drop these prompts, and take the next.
    job.wait(status=1)
    assert "A prompt has no rollout" in job.log()

    samples = job.check(resumed_from=2, prompts=10, under_way=under_way)
    for rollout in {each["rollout"] for each in samples}:
        told = [step for each in samples if each["rollout"] == rollout for step in each["versions"]]
        assert {min(told), max(told)} == {min(job.versions(rollout)), max(job.versions(rollout))}
        assert rollout not in under_way or max(told) >= 2


def test_verl_goes_on_with_the_rollouts_of_the_step_that_it_was_killed_in(new_job, model):
    job = new_job("verl", 8)
    rewards = f"reward.custom_reward_function.path={PROGRAMS / 'watched_agent.py'}"
    command = verl(job, model, rewards, "trainer.test_freq=2", "data.val_max_samples=1")

    job.start(*command, stuck=[5], TRAINER_REWARDS="1")
    job.wait_for(lambda: saved_step(job) == "2" and len(job.stuck_in("global_step_2")) == GROUP)
    job.kill()
    under_way = job.stuck_in("global_step_2")
    job.start(*command, TRAINER_REWARDS="1")
    job.wait()

    samples = job.check(resumed_from=2, prompts=8, under_way=under_way)
    check_on_policy(job, samples)
    if REAL_SERVER:
        assert max(distance(each, "scores", "logprobs") for each in samples) < 1e-2
