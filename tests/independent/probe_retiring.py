"""Retired ranges of ids, and a job that goes on saving after another has taken its place."""

import asyncio
import contextlib
import time

from rollbook import Runner
from tests.independent import job
from tests.independent.cluster import Cluster, until
from tests.independent.probe import Bench, probe
from tests.independent.wire import request_body
from tests.support.ports import port_block


def retire(b, first, before):
    told = b.post("rollouts/retire", first=first, before=before)
    return told.json.get("before") or told.code


def statuses(b, rollouts):
    return [b.send(rollout, [b.fresh()]).done().status for rollout in rollouts]


@contextlib.contextmanager
def another(b, *options):
    """A second cluster, of one host, on the same model server."""
    (folder := b.cluster.folder / b.fresh()).mkdir()
    with port_block() as port:
        cluster = Cluster(b.cluster.command[0], folder, port, "sqlite", b.model.url, 1, 1)
        cluster.command += ["--shards", 3, *options]
        other = Bench(cluster, b.model)
        other.equal, other.numbers = b.equal, b.numbers
        try:
            cluster.start()
            yield other
        finally:
            cluster.stop()


@probe("retiring: no rollout begins in a range and those in it go on, through restores, kills and a load")
def ranges(b):
    cluster, archive = b.cluster, str(b.cluster.folder / "retired")
    live, gone, late, rewound = ([f"task-{kind}{n}" for n in range(8)] for kind in "1234")
    never, said = [f"task-5{n}" for n in range(8)], {}
    empty = b.checkpoint()
    for rollout in (*live, *gone, *rewound):
        said[rollout] = b.say(rollout, [rollout])
    kept = b.checkpoint()
    for rollout in late:
        b.say(rollout, [rollout])
    for rollout in (*gone, *late):
        b.post(f"rollouts/{rollout}/finish")
    b.post("rollouts/delete", rollouts=[*gone, *late])
    waiting = b.generating("task-60", tag := b.fresh())
    cluster.kill(cluster.hosts[-1])
    b.equal(retire(b, "task-10", "task-70"), "task-70", "a range, with a host dead")
    b.equal(retire(b, "task-10", "task-20"), "task-70", "a range only grows")
    b.equal([retire(b, "task-10", each) for each in ("task-09", "task-100")], ["invalid_request"] * 2, "ends")
    cluster.revive(cluster.hosts[-1], "empty")
    cluster.await_health()
    b.model.released[tag].set()
    if not waiting.done().reply:  # Its worker was on the dead host.
        waiting = b.send("task-60", [f"{tag} hold "]).done()
    b.equal(waiting.status, 200, "a first call that was under way")

    def holds(b, closed, going_on, when):
        b.equal(statuses(b, closed), [410] * len(closed), f"{when}: calls")
        b.equal(b.post(f"rollouts/{closed[0]}/start").status, 410, f"{when}: a start")
        for rollout in going_on:
            call, _ = b.say(rollout, [rollout, said[rollout][1], b.fresh()])
            b.equal(b.row(rollout, call)["parent"]["id"], said[rollout][0], f"{when}: {rollout} goes on")
        b.equal(statuses(b, ["task-09", "task-70", "task-100", "task-2"]), [200] * 4, f"{when}: other ids")
        b.equal({row["rollout"] for row in b.rows("calls")} & {*closed}, set(), f"{when}: rows")

    holds(b, [*never, *gone, *late], live, "at once")
    now = b.get("timeline").json["timeline"]
    told = b.post(f"rollouts/{live[0]}/fork", timeline=now, at=said[live[0]][0], into=[never[0]]).json
    b.equal([each["state"] for each in told["rollouts"]], ["taken"], "a fork into the range")
    body = {"timeline": now, "epoch": b.get(f"checkpoints/{empty}").json["epoch"], "request_id": b.fresh()}
    told = b.post(
        f"checkpoints/{empty}/rewind", rollouts=[{"rollout": r, "life": 1} for r in rewound], **body
    )
    for each in told.json["rollouts"]:
        b.equal(each["state"], "restarted", "a rewind to before its first call")
    restarted = b.checkpoint()
    time.sleep(2)  # With --hurried, idle rollouts leave memory.

    def begin_again(b, when):
        for rollout in rewound:
            body = request_body("chat", ["new"])
            answer = b.cluster.call(rollout, body, head=b.cluster.new_head()).done()
            b.equal(answer.status, 200, f"{when}: a restarted rollout's first call: {answer.body[:200]}")

    b.equal(b.step(restarted, "restore")[0], 200, "a restore")
    begin_again(b, "restored")
    b.equal(b.step(kept, "restore")[0], 200, "a restore")
    holds(b, [*never, *late], [*live, *gone], "restored")
    cluster.stop()
    cluster.start()
    holds(b, [*never, *late], [*live, *gone], "restarted")
    for name in (kept, restarted):
        b.equal(b.post(f"checkpoints/{name}/save", to=archive).status, 200, "a save")
    with another(b) as new:
        for name in (kept, restarted):
            b.equal(new.post(f"checkpoints/{name}/load", **{"from": archive}).status, 200, "a load")
        new.step(kept, "restore")
        holds(new, [*never, *late], [*live, *gone], "in a new cluster")
        new.step(restarted, "restore")
        b.equal(statuses(new, gone), [410] * len(gone), "deleted rollouts, in a new cluster")
        begin_again(new, "loaded")


@probe("retiring: a load changes nothing that agents see until its restore")
def loaded(b):
    archive = str(b.cluster.folder / "of-another-run")
    with another(b) as other:
        retire(other, "step-0000", "step-1200")
        other.post(f"checkpoints/{(name := other.checkpoint())}/save", to=archive)
    b.equal(statuses(b, ["step-0001"]), [200], "a rollout before the load")
    b.equal(b.post(f"checkpoints/{name}/load", **{"from": archive}).status, 200, "the load")
    b.equal(statuses(b, ["step-0002"]), [200], "a rollout after the load")


@probe("retiring: a task that was saved before its first call goes on in any job that restores it")
def yet_to_call(b):
    directory, ready, began = b.cluster.folder / b.fresh(), [], []

    async def agent(episode):
        async def snapshot(_):
            return {"messages": [], "calls": [], "set up": True}

        episode.snapshot = snapshot
        began.append(bool(episode.restored))
        while not ready:
            await asyncio.sleep(0.02)
        return await job.agent(episode)

    with Runner(b.cluster.dir, agent, directory, take_over=True) as runner:
        task = runner.start("a", 0)
        until(lambda: began, "the agent's start")
        for step in (1, 2, 3, 4):  # The last folder goes on being updated.
            runner.save(directory / str(step), step)
        ready.append(True)
        task.result()
        runner.release(["a"])
        runner.save(directory / "5", 5)
    jobs = {
        "the same job": (directory, {}),
        "a branch": (f"{directory}-branch", {}),
        "a job that keeps its rollouts": (directory, {"keep_rollouts": True}),
    }
    for step, (which, (where, options)) in zip((3, 2, 1), jobs.items(), strict=True):
        began.clear()
        with Runner(b.cluster.dir, agent, where, tries=1, take_over=True, **options) as runner:
            b.equal(list(runner.restore(directory / str(step), step)), ["a"], f"{which}: what goes on")
            b.equal((runner.start("a", 0).exception(), began), (None, [True]), f"{which}: from its snapshot")
    b.cluster.replace(b.cluster.size)  # The other probes' cluster has no claim on it.


@probe("retiring: a replaced job's later saves stay behind its successor's, through prunes")
def replaced(b):
    (archive := b.cluster.folder / b.fresh()).mkdir()

    def resume(at):
        now = at.get("timeline").json["timeline"]
        told = at.post("resume", timeline=now, request_id=b.fresh(), prefix="step-").json
        return (told.get("checkpoint") or {}).get("name") or told.get("source") or told

    def save(at, name):
        at.say(name, [name])
        at.step(name, "prepare")
        return at.post(f"checkpoints/{name}/commit", wait_saved=True)

    with another(b, "--archive", archive) as old:
        b.equal((resume(old), save(old, "step-1").status), ("fresh", 200), "the first job")
        with another(b, "--archive", archive) as new:
            b.equal((resume(new), save(new, "step-2-new").status), ("step-1", 200), "its successor")
            for name in ("step-2", "step-3", "step-4", "step-5"):
                told = save(old, name)
                b.equal((told.status, b"run_moved" in told.body), (424, True), f"{name}: {told.body[-300:]}")
                b.equal(b.cluster.tool("archive", "prune", archive, "--keep", 1).returncode, 0, "a prune")
            b.equal(save(new, "step-3-new").status, 200, "the successor's next save")
        old.cluster.stop()
        old.cluster.start()
        b.equal(save(old, "step-6").status, 424, "the replaced job, after its cluster has restarted")
        old.post("checkpoints/pin", prefix="step-", names=["step-6"])
        b.equal(b.cluster.tool("archive", "prune", archive, "--keep", 1).returncode, 0, "a prune")
    with another(b, "--archive", archive) as third:
        b.equal(resume(third), "step-3-new", "what the next job resumes")
        rollouts = sorted(row["rollout"] for row in third.rows("calls"))
        b.equal(rollouts, ["step-1", "step-2-new", "step-3-new"], "its rows")
