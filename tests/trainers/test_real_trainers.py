"""Each job is killed, and run again. It must train on every prompt once, and lose no saved call."""

import json
import math
import os
import shutil
import signal
import subprocess
from contextlib import ExitStack
from itertools import pairwise

import msgspec
import pytest
from aiohttp import web
from huggingface_hub import snapshot_download

from rollbook import Rollbook, Runner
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
TOKENIZER = str(ENVIRONMENTS / "tokenizer")


@pytest.fixture(scope="session")
def model(tmp_path_factory):
    if REAL_SERVER:
        return snapshot_download(SMOL, allow_patterns=["*.json", "*.txt", "model.safetensors"])
    folder = tmp_path_factory.mktemp("model")
    subprocess.run(
        [ENVIRONMENTS / "trl/bin/python", PROGRAMS / "tiny_model.py", TOKENIZER, folder],
        env=os.environ | {"PYTHONDONTWRITEBYTECODE": ""},
        check=True,
    )
    return folder


def stub():
    async def accept(_):
        return web.Response()

    app = make_app(
        Model(tokens=LogNormal(8, 16), vary=True),
        engine=Engine(vocabulary=Real(TOKENIZER), sampling_masks=True),
    )
    app.router.add_post("/collective_rpc", accept)
    app.router.add_post("/reset_prefix_cache", accept)
    return app


@pytest.fixture
def new_job(tmp_path):
    with ExitStack() as stack:

        def new(trainer, prompts, options=(), **columns):
            server = REAL_SERVER or stack.enter_context(serving(stub()))
            # verl's adapter must name its server. The cluster's own stub gives ids that no model has.
            upstreams = [f"{server}/v1"] if trainer == "trl" else []
            cluster = stack.enter_context(
                running_cluster(tmp_path / "run", hosts=1, workers=1, upstreams=upstreams, options=options)
            )
            job = Job(tmp_path, cluster, server, trainer, prompts, **columns)
            stack.callback(job.kill)
            return job

        yield new


def check_on_policy(job, samples):
    for sample in samples:
        assert job.versions(sample["rollout"]) == {sample["step"] - 1}


def trl(job, model, settings, ranks=1):
    launch = (
        "-m",
        "torch.distributed.run",
        "--standalone",
        "--local-addr=127.0.0.1",
        f"--nproc-per-node={ranks}",
    )
    program = PROGRAMS / "trl_job.py", job.cluster.dir, model, job.prompts, json.dumps(settings)
    return "python", *(launch if ranks > 1 else ()), *program


def test_trl_goes_on_with_the_rollouts_of_the_step_that_it_was_killed_in(new_job, model):
    job = new_job("trl", 8)
    settings = {"per_device_train_batch_size": 2, "gradient_accumulation_steps": 2, "beta": 0.01}
    settings |= {"eval_strategy": "steps", "eval_steps": 2, "per_device_eval_batch_size": 2}
    command = trl(job, model, settings)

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
    command = trl(job, model, settings, ranks=2)

    job.start(*command, HANG_IN_STEP="3")
    job.wait_for(lambda: len(job.notes(0, "hung")) == 2)
    job.kill()
    job.start(*trl(job, model, settings | {"per_device_train_batch_size": 4, "ddp_backend": None}))
    job.wait(status=1)
    assert "inside a batch of rollouts, which 2 ranks" in job.output()
    shutil.rmtree(job.runs.pop())
    job.start(*command)
    job.wait()

    samples = job.check(resumed_from=2, prompts=8, under_way={})
    assert job.notes(1, "agents") == []
    assert max(distance(each, "scores", "alone") for each in samples) < 1e-3


@pytest.mark.parametrize("source", [{}, {"STREAM": "1"}], ids=["a table", "a stream"])
def test_trl_resumes_at_a_batchs_end_only_with_as_many_prompts_in_a_step(new_job, model, source):
    job = new_job("trl", 8)

    def command(rows, passes):
        settings = {"per_device_train_batch_size": rows, "gradient_accumulation_steps": passes}
        return trl(job, model, settings | {"max_steps": 4})

    job.start(*command(4, 1), HANG_IN_STEP="3", **source)
    job.wait_for(lambda: job.notes(0, "hung"))
    job.kill()
    job.start(*command(2, 1), **source)
    job.wait(status=1)
    assert "Prompts would be skipped or learned twice" in job.output()
    shutil.rmtree(job.runs.pop())
    job.start(*command(2, 2), **source)
    job.wait()
    job.check(resumed_from=2, prompts=8, under_way={})


def test_trl_refuses_another_accumulation_or_group_size_for_a_checkpoint_of_an_earlier_release(
    new_job, model
):
    job = new_job("trl", 8)
    settings = {"per_device_train_batch_size": 4, "steps_per_generation": 1, "max_steps": 4}
    job.start(*trl(job, model, settings), HANG_IN_STEP="3")
    job.wait_for(lambda: job.notes(0, "hung"))
    job.kill()
    files = list(job.checkpoints.rglob("rollbook-trl.msgpack"))
    assert files
    for file in files:
        extra = msgspec.msgpack.decode(file.read_bytes())
        file.write_bytes(msgspec.msgpack.encode(extra | {"format": 2, "pace": None}))
    for other in {"gradient_accumulation_steps": 2}, {"num_generations": 4}:
        job.start(*trl(job, model, settings | other))
        job.wait(status=1)
        assert "Prompts would be skipped or learned twice" in job.output()
        shutil.rmtree(job.runs.pop())
    job.start(*trl(job, model, settings))
    job.wait()
    job.check(resumed_from=2, prompts=8, under_way={})


def test_trl_refuses_other_settings_that_would_misplace_its_rows(new_job):
    program = """
from unittest import TestCase, mock
from trl import GRPOTrainer
from rollbook.trainers.trl import RollbookGRPOTrainer
from rollbook.trainers.trl_resume import Extra

refused = TestCase().assertRaisesRegex
saved = Extra(4, (0, 4), layout=(2, 2, 2), pace=(4, 2))
# Fewer ranks, another accumulation, larger groups and more iterations.
for layout, pace in ((1, 2, 2), (2, 2)), ((2, 2, 2), (4, 1)), ((2, 2, 2), (2, 2)), ((2, 2, 4), (4, 2)):
    with refused(ValueError, "skipped or learned twice"):
        saved.fitted(layout, pace, skips_data=True)
    saved.fitted(layout, pace, skips_data=False)
assert saved.fitted((1, 2, 4), (4, 4), skips_data=True).position == (0, 8)
older = Extra(4, (0, 4), layout=(2, 2, 2))
assert older.fitted((2, 2, 2), (4, 2), skips_data=True) == older

with mock.patch.object(GRPOTrainer, "__init__", lambda self, *_, **__: setattr(self, "_tp_size", 2)):
    with refused(ValueError, "tensor parallelism"):
        RollbookGRPOTrainer("no-model", cluster="run", agent=print, sync_weights=print)
"""
    (job := new_job("trl", 1)).start("python", "-c", program)
    job.wait()


def test_trls_reward_functions_see_every_turn_though_the_tokenizer_parses_replies(new_job, model):
    job = new_job("trl", 1)
    job.start(*trl(job, model, {"per_device_train_batch_size": 2}), RESPONSE_TEMPLATE="1")
    job.wait()
    seen = [each["text"] for each in job.notes(0, "rewarded")]
    assert len(seen) == GROUP and all("Go on." in text for text in seen)


def test_trl_resumes_inside_a_batch_with_its_shuffle_and_no_rollout_of_unknown_old_logprobs(new_job, model):
    job = new_job("trl", 8)
    command = trl(job, model, {"per_device_train_batch_size": 4, "steps_per_generation": 4})

    job.start(*command, HANG_IN_STEP="3")
    job.wait_for(lambda: job.notes(0, "hung"))
    job.kill()
    job.start(*command, HANG_IN_STEP="4")
    job.wait_for(lambda: job.notes(1, "hung"))
    job.kill()
    job.check(resumed_from=2, prompts=8, under_way={})  # Only the first run's agents drew random numbers.

    (job.checkpoints / "checkpoint-3" / "rollbook-trl.msgpack").unlink()  # As an earlier release left it.
    job.start(*command)
    job.wait()
    trained, fresh = ({each["rollout"] for each in job.notes(2, name)} for name in ("trained", "agents"))
    assert len(trained) == 4 and trained <= fresh


def test_trl_on_two_ranks_repeats_a_step_of_a_later_shuffled_epoch_exactly(new_job, model):
    job = new_job("trl", 18)  # An epoch is nine passes, so its fifth step is a short one.
    settings = {"per_device_train_batch_size": 2, "steps_per_generation": 3, "gradient_accumulation_steps": 2}
    settings |= {"num_train_epochs": 2, "shuffle_dataset": True, "learning_rate": 3e-3, "ddp_backend": "gloo"}
    command = trl(job, model, settings, ranks=2)

    job.start(*command, HANG_IN_STEP="7")
    job.wait_for(lambda: len(job.notes(0, "hung")) == 2)
    job.kill()
    (job.checkpoints / "checkpoint-5.tar").touch()
    job.start(*command)
    job.wait()

    job.check(resumed_from=6, prompts=18, under_way={}, epochs=2)
    # Steps 6 and 7 share a batch. The second pass of step 7 begins the next, which may be made again.
    made_before = {each["rollout"] for each in job.notes(0, "trained") if each["step"] == 6}
    first, again = (
        {each["rollout"]: each["old"] for each in job.notes(run, "trained") if each["step"] == 7}
        for run in (0, 1)
    )
    shared = first.keys() & again.keys()
    assert len(shared) >= 4
    assert not made_before & again.keys()
    assert [again[each] for each in shared] == pytest.approx([first[each] for each in shared], abs=1e-3)


def test_trl_trains_again_in_one_process_from_the_second_pass_over_a_stream(new_job, model):
    job = new_job("trl", 9)
    settings = {"per_device_train_batch_size": 2, "steps_per_generation": 3, "gradient_accumulation_steps": 2}
    (later := job.dir / "later").mkdir()

    job.start(*trl(job, model, settings | {"max_steps": 10}), STREAM="1", FAIL_IN_STEP="7", LATER_NOTES=later)
    job.wait()
    job.runs.append(later)
    job.check(resumed_from=6, prompts=9, under_way={}, epochs=2)


def test_trl_keeps_the_first_steps_rollouts_and_those_of_a_step_that_a_signal_ends(new_job, model):
    job = new_job("trl", 4)
    settings = {"per_device_train_batch_size": 2, "gradient_accumulation_steps": 2, "save_steps": 100}
    command = trl(job, model, settings | {"enable_jit_checkpoint": True, "max_steps": 3})

    job.start(*command, stuck=[1])
    job.wait_for(lambda: len(job.stuck_in(job.first_folder())) == GROUP)
    job.kill()
    under_way = job.stuck_in(job.first_folder())
    job.start(*command, SIGNAL_IN_STEP="2")
    job.wait()

    first, second = (
        {each["rollout"] for each in job.notes(1, "trained") if each["step"] == n} for n in (1, 2)
    )
    assert under_way.keys() < first
    assert {each["rollout"] for each in job.saved("checkpoint-1")} == second != set()
    assert job.first_folder() == "none"


def test_trl_scores_a_rollout_afresh_if_it_went_on_from_an_earlier_save(new_job, model):
    job = new_job("trl", 4)
    command = trl(job, model, {"per_device_train_batch_size": 4, "steps_per_generation": 2})

    job.start(*command, stuck=range(4))
    job.wait_for(lambda: len(job.stuck_in(job.first_folder())) == 4 * GROUP)
    job.kill()
    early = shutil.copytree(job.checkpoints / job.first_folder(), job.checkpoints / "early")
    job.start(*command, HANG_IN_STEP="2")
    job.wait_for(lambda: job.notes(1, "hung"))
    job.kill()
    shutil.copy(early / "rollbook.json", job.checkpoints / "checkpoint-1")
    job.start(*command)
    job.wait()

    trained = job.notes(2, "trained")
    assert trained and all(each["old"] == pytest.approx(each["new"], abs=1e-2) for each in trained)


@pytest.mark.parametrize(
    ("strategy", "moment"), [("steps", "SIGNAL_IN_STEP"), ("epoch", "SIGNAL_AFTER_STEP")]
)
def test_trl_never_writes_into_a_checkpoint_that_passes_for_whole(new_job, model, strategy, moment):
    job = new_job("trl", 4)
    settings = {"per_device_train_batch_size": 2, "gradient_accumulation_steps": 2, "save_strategy": strategy}
    (job.checkpoints / "checkpoint-1").mkdir(parents=True)
    (job.checkpoints / "checkpoint-1" / "trainer_state.json").touch()

    job.start(
        *trl(job, model, settings | {"enable_jit_checkpoint": True, "max_steps": 3}),
        **{moment: "2" if strategy == "steps" else "1"},
    )
    job.wait()
    assert job.saved("checkpoint-1") or strategy == "epoch"
    assert [each["whole"] for each in job.notes(0, "written") if each["folder"] == "checkpoint-1"] == [False]


def test_trl_that_another_job_has_replaced_leaves_that_ones_checkpoint_whole(new_job, model):
    job = new_job("trl", 2)
    job.start(*trl(job, model, {"per_device_train_batch_size": 2}), REPLACED_IN_STEP="2")
    job.wait(status=1)
    assert (job.checkpoints / "checkpoint-2" / "trainer_state.json").exists()


def test_trl_evaluates_before_it_trains_in_a_cluster_that_has_yet_to_resume(new_job, model, tmp_path):
    archive = ["--archive", tmp_path / "archive"]
    with running_cluster(tmp_path / "before", hosts=1, workers=1, options=archive) as before:
        book = Rollbook.from_dir(before.dir)
        book.commit("c", epoch=book.prepare("c").epoch, wait_saved=True)
    job = new_job("trl", 1, options=archive)

    settings = {"per_device_train_batch_size": 2, "per_device_eval_batch_size": 2}
    job.start(*trl(job, model, settings), EVALUATE_FIRST="1")
    job.wait()
    assert len(job.notes(0, "agents")) == 2 * GROUP


def test_trl_refuses_sampling_that_would_spoil_its_importance_ratios(new_job):
    program = """
from trl import GRPOConfig
from rollbook.trainers.trl import RollbookGRPOTrainer
settings = GRPOConfig("out", use_cpu=True, use_vllm=True, vllm_mode="server")
settings.generation_kwargs = {"min_p": 0.1}
try:
    RollbookGRPOTrainer("no-model", args=settings, cluster="run", agent=print)
finally:
    settings.top_k = 512
    RollbookGRPOTrainer("no-model", args=settings, cluster="run", agent=print, without_masks=True)
"""
    (job := new_job("trl", 1)).start("python", "-c", program)
    job.wait(status=1)
    assert "With min_p, importance ratios are biased" in job.output()
    assert "With top_k and min_p, vLLM's logprobs" in job.output()


def test_trl_scores_each_token_within_the_mask_that_it_was_drawn_from(new_job, model):
    job = new_job("trl", 1)
    job.start(*trl(job, model, {"per_device_train_batch_size": 2, "top_k": 6, "top_p": 0.9, "beta": 0.01}))
    job.wait()
    trained = job.notes(0, "trained")
    assert len(trained) > GROUP
    for each in trained:
        [recorded] = (
            one for one in job.book.samples(each["rollout"]) if one.token_ids.tolist() == each["ids"]
        )
        mask = recorded.sampling_mask
        lists = [mask.ids[start:end].tolist() for start, end in pairwise(mask.offsets)]
        assert [row for row, used in zip(each["drawn_from"], each["mask"], strict=True) if used] == [
            *filter(None, lists)
        ]
        assert distance(each, "scores", "alone") < 1e-3
        assert not REAL_SERVER or distance(each, "scores", "logprobs") < 1e-2


def test_the_grpo_example_learns_from_each_prompt_once_through_kills(new_job, model):
    job = new_job("trl", 12)
    example = EXAMPLES / "grpo.py", job.cluster.dir, model, job.prompts, job.checkpoints
    # Each kill, and the last step whose weights it leaves.
    kills = {"before its weights are written in step 1": 1, "with half a batch in step 3": 3}
    kills["with the engines paused in step 4"] = 4
    for point in *kills, "never":
        job.start("python", PROGRAMS / "watched_grpo.py", *example, DIE=point)
        job.wait(-signal.SIGKILL if point in kills else 0)

    ends = enumerate([*kills.values(), 6])
    learned = [each for run, last in ends for each in job.notes(run, "trained") if each["step"] <= last]
    assert sorted(each["key"] for each in learned) == list(range(12))
    assert [each["step"] for each in learned] == sorted([*range(1, 7)] * 2)
    for group in learned:
        assert group["samples"] >= 4
        assert group["step"] - 3 <= group["versions"][0] <= group["versions"][-1] < group["step"]
    totals = [each["total"] for run in range(4) for each in job.notes(run, "weights")]
    assert len(set(totals)) == 6 and all(map(math.isfinite, totals))
    assert len((EXAMPLES / "grpo.py").read_text().splitlines()) <= 40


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
    assert "A prompt has no rollout" in job.output()

    samples = job.check(resumed_from=2, prompts=10, under_way=under_way)
    for rollout in {each["rollout"] for each in samples}:
        told = [step for each in samples if each["rollout"] == rollout for step in each["versions"]]
        assert {min(told), max(told)} == {min(job.versions(rollout)), max(job.versions(rollout))}
        assert rollout not in under_way or max(told) >= 2
    assert job.notes(1, "ages") == [{"step1-1": 1, "step2-1": 2}]  # verl drops stale prompts by these.
    assert job.notes(1, "dispatched")[:1] == job.notes(1, "ages")


@pytest.mark.parametrize("trainer", ["trl", "verl"])
def test_an_evaluation_leaves_a_training_jobs_servers_and_weights_alone(new_job, model, trainer):
    job = new_job(trainer, 2)
    if trainer == "trl":
        command = trl(job, model, {"per_device_train_batch_size": 2, "per_device_eval_batch_size": 2})
    else:
        command = verl(job, model, "trainer.val_only=true", "trainer.val_before_train=true")

    with Runner(job.cluster.dir, print, job.checkpoints) as training:
        training.set_engines(["http://127.0.0.1:1/v1"])
        training.set_weights(7)
        job.start(*command, EVALUATE_FIRST="1")
        job.wait(status=1)
        assert "is at work on this cluster" in job.output()
        assert training.servers() == ["http://127.0.0.1:1"]


def test_verl_stops_before_it_learns_from_a_server_that_another_job_has_named(new_job, model):
    job = new_job("verl", 2)
    job.start(*verl(job, model), GRADED="[0]")
    job.wait_for(lambda: job.notes(0, "grading"))
    with serving(stub()) as other:
        job.book.set_engines([f"{other}/v1"])
        (job.runs[0] / "graded").touch()
        job.wait(status=1)
    assert f"pointed at {other}" in job.output() and not job.notes(0, "trained")


def test_verl_keeps_a_prompt_that_ends_after_its_queue_was_saved(new_job, model):
    job = new_job("verl", 8)
    command = verl(job, model, "trainer.v1.trainer_mode=colocate_async", "trainer.total_training_steps=2")

    job.start(*command, stuck=range(3, 8), GRADED="[0]")
    job.wait_for(lambda: len(job.stuck_in("global_step_1")) == 3 * GROUP)  # Two of them began in step 2.
    job.kill()
    finished = {each["rollout"] for each in job.saved("global_step_1") if "outcome" in each}
    graded = {each["rollout"] for each in job.notes(0, "grading")}
    assert len(graded) == GROUP
    assert graded <= finished


def test_verl_keeps_the_ending_of_a_prompt_that_ends_before_its_queue_is_saved(new_job, model):
    job = new_job("verl", 8)
    settings = "trainer.total_training_steps=2", "++rollbook.save_every_s=6000"
    command = verl(job, model, "trainer.v1.trainer_mode=colocate_async", *settings)

    job.start(*command, stuck=range(3, 8), GRADED="[0]", SLOW_WEIGHTS="1")
    job.wait_for(lambda: saved_step(job) == "1")
    job.kill()
    job.book.restore(json.loads((job.checkpoints / "global_step_1/rollbook.json").read_text())["checkpoint"])
    graded = {each["rollout"] for each in job.notes(0, "grading")}
    assert len(graded) == GROUP
    assert graded <= {each.rollout for each in job.book.endings() if each.state == "finished"}


def test_verl_stops_if_its_reward_function_raises(new_job, model):
    job = new_job("verl", 8)
    rewards = f"reward.custom_reward_function.path={PROGRAMS / 'watched_agent.py'}"
    settings = "trainer.v1.trainer_mode=colocate_async", "trainer.total_training_steps=2"

    job.start(*verl(job, model, rewards, *settings), TRAINER_REWARDS="1", UNGRADABLE="0")
    job.wait(status=1)  # verl by itself would drop that prompt, and take the next.
    assert "The grader is gone." in job.output()


@pytest.mark.parametrize("scorer", ["teacher", "colocated reward model"])
def test_verls_other_scorers_cover_a_whole_rollout_or_stop_the_job(new_job, scorer):
    job = new_job("verl", 1)
    job.start("python", PROGRAMS / "verl_scoring.py", scorer)
    job.wait()


def test_verl_gets_top_logprobs_and_experts_of_several_turns_and_refuses_a_biased_top_p(new_job, model):
    job = new_job("verl", 1)
    job.start("python", PROGRAMS / "verl_scoring.py", "replay")
    job.wait()
    job.start(*verl(job, model, "actor_rollout_ref.rollout.top_p=0.9"))
    job.wait(status=1)
    assert "With top_p, importance ratios are biased" in job.output()


@pytest.mark.parametrize("case", ["dead actor", "groups"])
def test_verl_drops_no_prompt_of_a_dead_actor_and_counts_an_agents_reward_once_in_its_group(new_job, case):
    job = new_job("verl", 1)
    job.start("python", PROGRAMS / "verl_scoring.py", case)
    job.wait()


def test_verl_runs_the_agent_on_every_row_and_rewards_each_rollout_for_its_last_answer(new_job, model):
    job = new_job("verl", 10, agent_name="single_turn_agent")
    command = verl(job, model, f"reward.custom_reward_function.path={PROGRAMS / 'watched_agent.py'}")
    plan = {"TRAINER_REWARDS": "1", "SIDE_WORDS": "200", "SILENT": "[3]"}

    job.start(*command, stuck=[1], **plan)
    job.wait_for(lambda: len(job.stuck_in(job.first_folder())) == GROUP)
    job.kill()
    under_way = job.stuck_in(job.first_folder())
    job.start(*command, **plan)
    job.wait()

    trained, agents = {each["rollout"]: each for each in job.notes(1, "trained")}, job.notes(1, "agents")
    assert len(trained) == 10 * GROUP
    assert under_way.keys() < trained.keys()
    scored = [each["text"] for each in job.notes(1, "scored")]
    assert all(any(each["text"].strip() in text for text in scored) for each in agents)
    (spoke,) = (each["rollout"] for each in agents if each["number"] == 3 and each["calls"])
    assert trained[spoke]["advantage"] == pytest.approx(0.707, abs=1e-3)
    assert len(list(job.book.checkpoints())) == 3  # Of the two steps that are kept, and the one before them.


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


@pytest.mark.parametrize("trainer", ["trl", "verl"])
def test_an_adapters_sandboxes_go_on_in_the_next_job(new_job, model, trainer):
    """They are saved only by the job's SIGTERM."""
    job = new_job(trainer, 2)
    if trainer == "trl":
        command = trl(job, model, {"per_device_train_batch_size": 2 * GROUP})
    else:
        command = verl(job, model, "rollbook.agent=boxed.agent", "trainer.total_training_steps=1")
        command += ("++rollbook.save_every_s=600",)

    def under_way():
        return {each["rollout"] for each in job.saved(job.first_folder()) if "snapshot" in each}

    job.start(*command, AGENT="boxed.agent", SAVE_EVERY_S="600")
    job.wait_for(lambda: len(list(job.dir.glob("boxes/**/state.json"))) >= 2 * GROUP)
    job.terminate(-signal.SIGTERM if trainer == "trl" else 1)  # Ray's handler exits with 1.
    job.kill()
    saved = under_way()
    (job.dir / "gate").touch()
    job.start(*command, AGENT="boxed.agent")
    job.wait()

    assert {each["rollout"] for each in job.notes(1, "trained")} == saved and len(saved) == 2 * GROUP
    book = Rollbook.from_dir(job.cluster.dir)
    for each in job.notes(1, "agents"):
        spans = [span for sample in book.samples(each["rollout"]) for span in sample.spans]
        assert [span.call for span in spans if span.trained] == each["calls"]


@pytest.mark.xfail(strict=True, raises=LookupError, reason="Ray ends the runner's actor before it can save.")
def test_verl_saves_its_rollouts_if_all_its_processes_get_sigterm(new_job, model):
    job = new_job("verl", 2)
    job.start(*verl(job, model, "++rollbook.save_every_s=600"), stuck=range(2))
    job.wait_for(lambda: len(list(job.book.calls())) == 2 * GROUP)
    job.terminate_all()
    if not any("snapshot" in each for each in job.saved(job.first_folder())):
        raise LookupError("No rollout under way was saved.")
