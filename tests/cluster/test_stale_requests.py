"""A request from before a restore, a late copy of one, or one whose guard is misplaced, changes nothing."""

import json
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
import zstandard

from rollbook import AsyncRollbook, CheckpointRefused, RequestRejected, Rollbook, TimelineEnded, Unavailable
from rollbook.client.transport import Transport
from rollbook.core.cluster.answers import KEPT
from tests.support.cluster import running_cluster
from tests.support.http import bearer, fetch
from tests.support.waiting import until


def present(scene):
    return scene.cluster.get("/v1/timeline").ok()["timeline"]


def state_of(cluster):
    paths = "/v1/weights", "/v1/checkpoints"
    return [cluster.get(path).body for path in paths], cluster.get("/v1/engines").ok()["upstreams"]


def serial(scene):
    return scene.cluster.get("/v1/weights").headers["Rollbook-Serial"]


def send(scene, path, after=None, method="POST", **body):
    headers = {"Rollbook-After": after} if after else {}
    body = {"timeline": present(scene)} | body
    return scene.cluster.request_as_given(method, path, body, headers=headers)


def test_no_request_of_an_ended_timeline_changes_anything(scene, tmp_path):
    cluster, base, new = scene.cluster, scene.checkpoint().take(), scene.checkpoint()
    cluster.post(f"{base.path}/save", to=str(tmp_path / "archive")).ok()
    old, timeline = present(scene), base.restore().ok()["timeline"]
    new.prepare().ok()
    before = state_of(cluster)
    requests = [
        ("POST", "/v1/checkpoints/stale/prepare", {}),
        ("POST", "/v1/checkpoints/stale/open", {}),
        ("POST", f"{new.path}/hold", {"rollouts": []}),
        ("POST", f"{new.path}/release", {"rollouts": []}),
        ("POST", f"{new.path}/commit", {}),
        ("POST", f"{new.path}/abort", {}),
        ("POST", f"{base.path}/restore", {}),
        ("POST", f"{base.path}/save", {"to": str(tmp_path / "other")}),
        ("POST", f"{base.path}/load", {"from": str(tmp_path / "archive")}),
        ("DELETE", base.path, {}),
        ("POST", "/v1/checkpoints/delete", {"names": [base.name]}),
        ("POST", "/v1/checkpoints/delete", {"keep_last": 1}),
        ("POST", "/v1/weights", {"version": "stale"}),
        ("PUT", "/v1/engines", {"upstreams": [f"{scene.upstream.url}/stale"]}),
        ("POST", "/v1/hosts/h0/add", {}),
        ("POST", "/v1/hosts/h0/drain", {}),
        ("POST", "/v1/hosts/h0/remove", {}),
        ("POST", "/v1/verify", {}),
    ]
    for method, path, body in requests:
        assert cluster.request(method, path, body | {"timeline": old}).error == (410, "timeline_ended"), path
        assert cluster.request(method, f"{path}?timeline={old}", body).error == (410, "timeline_ended"), path
        assert cluster.request(method, path, body | {"timeline": timeline + 1}).error[1] == "unknown_timeline"
        if not re.search("/hosts/|/verify|/save", path):  # A restore takes nothing of theirs back.
            assert cluster.request_as_given(method, path, body).error == (410, "timeline_ended"), path
    assert (state_of(cluster), present(scene)) == (before, timeline)
    assert new.commit(timeline=timeline).ok()["state"] == "committed"


def test_a_trainer_that_slept_through_a_restore_changes_nothing(scene):
    old, new = (Rollbook.from_dir(scene.cluster.dir) for _ in range(2))
    base, later = scene.checkpoint().take().name, scene.checkpoint().name
    old.set_weights("10")
    timeline = new.restore(base)
    new.set_weights("11")
    new.prepare(later)
    before = state_of(scene.cluster)
    for request in (
        lambda: old.set_weights("stale"),
        lambda: old.set_engines(f"{scene.upstream.url}/stale"),
        lambda: old.prepare("stale"),
        lambda: old.open("stale"),
        lambda: old.commit(later),
        lambda: old.abort(later),
        lambda: old.keep_last(1),
        lambda: old.delete_checkpoint(base),
        lambda: old.delete_checkpoints([base]),
        lambda: old.restore(base),  # It is no repeat of the other's.
    ):
        with pytest.raises(TimelineEnded):
            request()
    assert state_of(scene.cluster) == before
    assert old.restore(base, from_timeline=timeline) == old.timeline() == timeline + 1


def test_a_client_of_a_lost_cluster_restores_in_one_that_has_not_reached_its_timeline(scene):
    book, base = Rollbook.from_dir(scene.cluster.dir), scene.checkpoint().take()
    book.enter_timeline((timeline := present(scene)) + 5)
    with pytest.raises(RequestRejected, match="unknown_timeline"):
        book.set_weights("1")
    assert book.restore(base.name) == book.timeline() == timeline + 1


def test_a_restore_is_repeated_only_by_its_own_request_id(scene):
    base, old = scene.checkpoint().take(), present(scene)
    answers = [base.restore(timeline=old, request_id="once").ok() for _ in range(2)]
    assert answers == [{"timeline": old + 1}] * 2
    assert base.restore(timeline=old, request_id="other").error == (410, "timeline_ended")
    assert base.restore(timeline=old + 1, request_id="once").ok() == {"timeline": old + 2}


def test_the_present_timeline_says_how_old_it_is(scene):
    base, began = scene.checkpoint().take(), time.time()
    base.restore().ok()
    assert 0 < scene.cluster.get("/v1/timeline").ok()["age_s"] < time.time() - began


def test_a_request_id_counts_only_in_its_own_timeline(scene):
    cluster, again = scene.cluster, scene.checkpoint()
    cluster.post("/v1/weights", version="120").ok()
    base = scene.checkpoint().take()
    for _ in range(2):
        assert cluster.post("/v1/weights", version="121", request_id=base.name).ok() == {"version": "121"}
        assert again.prepare(request_id="the next step").ok()["state"] == "prepared"
        base.restore().ok()


@pytest.mark.parametrize("verb", ["prepare", "open"])
@pytest.mark.parametrize("since", ["tried again", "deleted", "refused and tried again"])
def test_a_late_copy_begins_no_attempt(scene, verb, since):
    checkpoint, other = scene.checkpoint(), scene.checkpoint()

    def begin(request_id):
        return scene.cluster.post(f"{checkpoint.path}/{verb}", request_id=request_id)

    if since.startswith("refused"):
        other.prepare().ok()
        assert begin("first").json["reason"] == "busy"
        other.abort().ok()
    else:
        begin("first").ok()
        checkpoint.abort().ok()
    if since == "deleted":
        scene.cluster.request("DELETE", checkpoint.path).ok()
    else:
        begin("second").ok()
        checkpoint.abort().ok()
    late = begin("first")
    assert (late.status, late.json["state"], late.json["reason"]) == (409, "refused", "request_spent")
    other.take()


@pytest.mark.parametrize("verb", ["prepare", "open"])
def test_a_request_with_an_id_does_not_join_an_attempt_that_had_none(scene, verb):
    path = f"{scene.checkpoint().path}/{verb}"
    scene.cluster.post(path).ok()
    assert scene.cluster.post(path, request_id="another trainer").json["reason"] == "busy"


@pytest.mark.parametrize("batch", [False, True])
@pytest.mark.parametrize("existed", [False, True])
def test_a_late_copy_of_a_deletion_spares_the_next_use_of_the_name(scene, batch, existed):
    checkpoint = scene.checkpoint()

    def delete(request_id, **options):
        body = {"request_id": f"{checkpoint.name} {request_id}", **options}
        if batch:
            return scene.cluster.post("/v1/checkpoints/delete", names=[checkpoint.name], **body)
        return scene.cluster.request("DELETE", checkpoint.path, body)

    if existed:
        checkpoint.take()
    for _ in range(2):
        delete("first").ok()
    checkpoint.take()
    assert b"request_spent" in delete("first").body
    assert checkpoint.show()["state"] == "committed"
    delete("second", dry_run=True).ok()
    delete("second").ok()
    assert scene.cluster.get(checkpoint.path).status == 404


def test_a_late_copy_of_a_refused_deletion_deletes_nothing(scene):
    (checkpoint := scene.checkpoint()).prepare().ok()
    body = {"request_id": checkpoint.name}
    for _ in range(2):
        assert scene.cluster.request("DELETE", checkpoint.path, body).error == (409, "checkpoint_open")
    checkpoint.commit().ok()
    assert scene.cluster.request("DELETE", checkpoint.path, body).error == (409, "request_spent")
    assert checkpoint.show()["state"] == "committed"


@pytest.mark.parametrize("verb", ["delete", "release"])
@pytest.mark.parametrize("guard", ["request_id", "Rollbook-After"])
def test_a_late_copy_of_an_unknown_rollouts_deletion_spares_the_next_use_of_its_id(scene, verb, guard):
    agent = scene.agent()
    body = {"rollouts": [agent.rollout], "timeline": present(scene)}
    body |= {"request_id": agent.rollout} if guard == "request_id" else {}
    headers = {} if guard == "request_id" else {"Rollbook-After": serial(scene)}
    late = partial(scene.cluster.request_as_given, "POST", f"/v1/rollouts/{verb}", body, headers=headers)
    assert late().ok()["results"][0]["state"] == "deleted"
    agent.tell("finish", last_call=agent.turn()).ok()
    late()
    assert scene.cluster.get(f"/v1/rollouts/{agent.rollout}/samples").status == 200


def test_a_late_copy_of_a_refused_deletion_spares_a_rollout_that_has_ended_since(scene):
    (live, ended), worker = scene.agents(2), scene.cluster.workers[0]
    call = live.turn()
    ended.tell("finish", last_call=ended.turn()).ok()

    def delete(request_id):
        body = {"rollouts": [live.rollout, ended.rollout], "request_id": f"{live.rollout} {request_id}"}
        results = scene.cluster.post("/v1/rollouts/delete", at=worker, **body).ok()["results"]
        return [each["reason"] or each["state"] for each in results]

    assert delete("first") == delete("first") == ["rollout_live", "deleted"]
    live.tell("finish", last_call=call).ok()
    assert delete("first") == ["request_spent", "deleted"]
    assert call.encode() in scene.cluster.get(f"/v1/rollouts/{live.rollout}/calls").body
    assert delete("second") == delete("first") == ["deleted", "deleted"]


@pytest.mark.parametrize("guard", ["timeline", "from_timeline"])
@pytest.mark.parametrize("before", ["unknown_checkpoint", "not_committed"])
def test_a_late_copy_of_a_refused_restore_restores_nothing(scene, guard, before):
    checkpoint, timeline = scene.checkpoint(), present(scene)
    body = {guard: timeline, "request_id": "first"}
    if before == "not_committed":
        checkpoint.prepare().ok()
    for _ in range(2):
        assert checkpoint.restore(**body).error[1] == before
    checkpoint.take()
    assert checkpoint.restore(**body).error == (409, "request_spent")
    assert present(scene) == timeline
    for _ in range(2):
        assert checkpoint.restore(**body | {"request_id": "second"}).ok()["timeline"] == timeline + 1


def test_a_late_copy_of_a_refused_load_loads_nothing(scene, tmp_path):
    refused = late = scene.checkpoint().name
    checkpoint, archive = scene.checkpoint().take(), str(tmp_path / "archive")

    def load(request_id):
        return send(scene, f"{checkpoint.path}/load", **{"from": archive}, request_id=request_id)

    scene.cluster.post(f"{scene.checkpoint().take().path}/save", to=archive).ok()
    for _ in range(2):
        assert load(refused).error == (404, "unknown_checkpoint")
    scene.cluster.post(f"{checkpoint.path}/save", to=archive).ok()
    scene.cluster.request("DELETE", checkpoint.path).ok()
    assert load(late).error == (409, "request_spent")
    assert scene.cluster.get(checkpoint.path).status == 404
    assert Rollbook.from_dir(scene.cluster.dir).load(checkpoint.name, archive).state == "committed"
    assert load(late).ok()["state"] == "committed"


def test_a_late_copy_of_a_load_brings_back_no_deleted_checkpoint(scene, tmp_path):
    first = late = "first"
    checkpoint, archive = scene.checkpoint().take(), str(tmp_path / "archive")

    def load(request_id):
        return send(scene, f"{checkpoint.path}/load", **{"from": archive}, request_id=request_id)

    scene.cluster.post(f"{checkpoint.path}/save", to=archive).ok()
    scene.cluster.request("DELETE", checkpoint.path).ok()
    assert [load(each).ok()["state"] for each in (first, late)] == ["committed"] * 2
    scene.cluster.request("DELETE", checkpoint.path).ok()
    assert load(late).error == (409, "request_spent")
    assert scene.cluster.get(checkpoint.path).status == 404
    assert Rollbook.from_dir(scene.cluster.dir).load(checkpoint.name, archive).state == "committed"


def test_a_late_copy_of_a_refused_restore_with_no_id_spares_a_loaded_checkpoint(scene, tmp_path):
    checkpoint = scene.checkpoint().take()
    scene.cluster.post(f"{checkpoint.path}/save", to=str(tmp_path)).ok()
    scene.cluster.request("DELETE", checkpoint.path).ok()
    assert checkpoint.restore().status == 404
    scene.cluster.post(f"{checkpoint.path}/load", **{"from": str(tmp_path)}).ok()
    assert checkpoint.restore().error == (409, "request_spent")
    checkpoint.restore(request_id="again").ok()


def uncut_roll(scene):
    """Returns its checkpoint, and a function that cuts every rollout."""
    checkpoint, cluster = scene.checkpoint(), scene.cluster
    scene.agent().turn()
    cluster.post(f"{checkpoint.path}/open").ok()

    def cut():
        uncut = [each["rollout"] for each in cluster.get(f"{checkpoint.path}/uncut").rows()]
        holds = cluster.post(f"{checkpoint.path}/hold", rollouts=uncut).ok()["rollouts"]
        released = [{"rollout": each["rollout"], "token": each["token"]} for each in holds]
        cluster.post(f"{checkpoint.path}/release", rollouts=released).ok()

    return checkpoint, cut


def test_a_late_copy_of_a_refused_commit_commits_and_excludes_nothing(scene):
    (spared := scene.agent()).turn()
    checkpoint, cut = uncut_roll(scene)
    body = {"metadata": "old", "without": [spared.rollout], "request_id": "first"}
    for _ in range(2):
        assert checkpoint.commit(**body).json["reason"] == "uncut"
    cut()
    assert checkpoint.commit(**body).error == (409, "request_spent")
    for _ in range(2):
        assert checkpoint.commit(metadata="new", request_id="second").ok()["metadata"] == "new"
    assert spared.rollout in checkpoint.rollouts()


@pytest.mark.parametrize("size", [1, 5000])
def test_a_refused_commit_with_no_id_is_known_by_its_contents(scene, size):
    checkpoint, cut = uncut_roll(scene)
    assert checkpoint.commit(metadata="a" * size).json["reason"] == "uncut"
    cut()
    assert checkpoint.commit(metadata="a" * size).error == (409, "request_spent")
    assert checkpoint.commit(metadata="b" * size).ok()["metadata"] == "b" * size


@pytest.mark.parametrize("size", [1, 5000])
def test_metadata_with_its_keys_in_another_order_has_not_changed(scene, size):
    checkpoint, cut = uncut_roll(scene)
    metadata = {"step": 1, "snapshots": {"a": "a" * size, "b": "b"}}
    assert checkpoint.commit(metadata=metadata).json["reason"] == "uncut"
    cut()
    checkpoint.commit(metadata=metadata, request_id="again").ok()
    reordered = {"snapshots": {"b": "b", "a": "a" * size}, "step": 1}
    assert checkpoint.commit(metadata=reordered).ok()["metadata"] == metadata
    assert checkpoint.commit(metadata=reordered | {"step": True}).error == (409, "metadata_changed")


@pytest.mark.parametrize("first", ["a", "a" * 5000], ids=["small", "attached"])
@pytest.mark.parametrize("other", ["b", None])
def test_a_repeated_commit_cannot_have_other_metadata(scene, first, other):
    (checkpoint := scene.checkpoint()).prepare().ok()
    checkpoint.commit(metadata=first).ok()
    assert checkpoint.commit(metadata=other).error == (409, "metadata_changed")
    assert checkpoint.commit(metadata=first).ok()["metadata"] == first


@pytest.mark.parametrize("verb", ["prepare", "open"])
@pytest.mark.parametrize("refusal", ["unknown", "aborted", "uncut"])
def test_a_refused_commit_with_no_epoch_commits_no_later_attempt(scene, verb, refusal):
    checkpoint = scene.checkpoint() if refusal == "unknown" else uncut_roll(scene)[0]
    if refusal == "aborted":
        checkpoint.abort().ok()
    assert checkpoint.commit(metadata="old", request_id="first", timeline=present(scene)).status in (404, 409)
    checkpoint.abort()
    epoch = scene.cluster.post(f"{checkpoint.path}/{verb}").ok()["epoch"]
    uncut = scene.cluster.get(f"{checkpoint.path}/uncut").rows() if verb == "open" else []
    without = [each["rollout"] for each in uncut]
    late = checkpoint.commit(metadata="old", request_id="first", without=without)
    own = checkpoint.commit(epoch=epoch, metadata="new", request_id="second", without=without)
    assert own.ok()["metadata"] == "new"
    assert late.error == (409, "request_spent" if refusal == "unknown" else "epoch_required")


def test_a_refusal_spends_a_commits_id_whatever_its_metadata(scene):
    checkpoint, cut = uncut_roll(scene)
    assert checkpoint.commit(metadata="repeat", request_id="first").json["reason"] == "uncut"
    cut()
    late = checkpoint.commit(metadata="old", request_id="first")
    assert checkpoint.commit(metadata="new", request_id="second").ok()["metadata"] == "new"
    assert late.error == (409, "request_spent")


@pytest.mark.parametrize("verb", ["commit", "restore"])
def test_refusals_of_one_kind_spare_the_ids_of_the_others(scene, verb):
    (checkpoint, cut), timeline = uncut_roll(scene), present(scene)

    def ask(kind, request_id):
        body = {"timeline": timeline, "request_id": f"{checkpoint.name} {request_id}"}
        if kind == "delete":
            return scene.cluster.request("DELETE", checkpoint.path, body)
        return scene.cluster.post(f"{checkpoint.path}/{kind}", **body)

    other = "restore" if verb == "commit" else "commit"
    assert ask("delete", "first").status == ask(other, "first").status == 409
    for number in range(KEPT + 1):
        assert ask(verb, number).status == 409
    cut()
    if other == "restore":
        checkpoint.commit().ok()
    late = ask(other, "first")
    checkpoint.commit().ok()
    assert ask("delete", "first").status == late.status == 409
    assert late.error == ask("delete", "first").error == (409, "request_spent")


@pytest.mark.parametrize("verb", ["commit", "restore"])
def test_a_refusal_of_a_new_clients_repeat_stops_the_first_clients_late_copy(scene, monkeypatch, verb):
    (checkpoint, cut), request, delayed = uncut_roll(scene), Transport.request, []
    path = f"{checkpoint.path}/{verb}"
    options = {"metadata": "old"} if verb == "commit" else {"from_timeline": present(scene)}

    async def delay_first(self, method, target, *args, **kwargs):
        if target == path and not delayed:
            delayed.append((args[0], self.heard.serial))
            raise Unavailable("The request is delayed.")
        return await request(self, method, target, *args, **kwargs)

    monkeypatch.setattr(Transport, "request", delay_first)
    for error in Unavailable, (CheckpointRefused, RequestRejected):
        with pytest.raises(error):
            getattr(Rollbook.from_dir(scene.cluster.dir), verb)(checkpoint.name, **options)
    cut()
    if verb == "restore":
        checkpoint.commit().ok()
    late = scene.cluster.request_as_given(
        "POST", path, delayed[0][0], headers={"Rollbook-After": delayed[0][1]}
    )
    checkpoint.abort()
    assert late.status == 409


@pytest.mark.parametrize(
    "verb", ["prepare", "open", "commit", "restore", "resume", "load", "weights", "engines", "host", "delete"]
)
def test_any_answer_shuts_out_the_earlier_requests_of_its_kind(scene, tmp_path, verb):
    checkpoint, method, body = scene.checkpoint(), "POST", {}
    path, between = f"{checkpoint.path}/{verb}", lambda: None
    if verb in ("prepare", "open"):
        between = checkpoint.abort
    elif verb == "commit":
        checkpoint, between = uncut_roll(scene)
        path = f"{checkpoint.path}/commit"
    elif verb == "restore":
        between = checkpoint.take
    elif verb == "resume":
        path, body, between = "/v1/resume", {"prefix": checkpoint.name, "take_over": True}, checkpoint.take
        scene.checkpoint().take()
    elif verb == "load":
        scene.cluster.post(f"{checkpoint.take().path}/save", to=str(tmp_path)).ok()
        body, between = {"from": str(tmp_path)}, lambda: scene.cluster.request("DELETE", checkpoint.path)
    elif verb == "weights":
        path, body = "/v1/weights", {"version": "1"}
    elif verb == "engines":
        path, method, body = "/v1/engines", "PUT", {"upstreams": [scene.upstream.url]}
    elif verb == "host":
        path = "/v1/hosts/h0/add"
    else:
        path, method, between = checkpoint.path, "DELETE", checkpoint.take
    read = serial(scene)
    send(scene, path, None, method, **body, request_id=f"another's {checkpoint.name}")
    between()
    before, own = (state_of(scene.cluster), present(scene)), f"own {checkpoint.name}"
    late = send(scene, path, read, method, **body, request_id=own)
    assert late.error == (409, "request_outdated")
    assert (state_of(scene.cluster), present(scene)) == before
    send(scene, path, late.headers["Rollbook-Serial"], method, **body, request_id=own).ok()


def test_a_late_copy_is_shut_out_however_many_requests_follow(scene):
    late = partial(send, scene, "/v1/weights", serial(scene), version="old", request_id="old")
    late().ok()
    book = Rollbook.from_dir(scene.cluster.dir)
    with ThreadPoolExecutor(8) as pool:  # Each of these outdates the others, which then ask again.
        list(pool.map(book.set_weights, ["new"] * (KEPT + 1)))
    assert late().error == (409, "request_outdated")
    assert book.status().weight_version == "new"


@pytest.mark.parametrize("request_id", ["first", None])
def test_a_commit_that_was_refused_while_preparing_does_not_pass_for_the_real_one(scene, request_id):
    agent, checkpoint = scene.agent(), scene.checkpoint()
    agent.generating()
    with ThreadPoolExecutor() as pool:
        prepare = pool.submit(checkpoint.prepare, drain_s=20)
        until(lambda: scene.cluster.get(checkpoint.path).json.get("state") == "preparing", "the close")
        early = checkpoint.commit(metadata="old", request_id=request_id)
        agent.let_generate()
        prepare.result().ok()
    assert (early.status, early.json["state"]) == (409, "preparing")
    assert checkpoint.commit(metadata="old", request_id=request_id).error == (409, "request_spent")
    assert Rollbook.from_dir(scene.cluster.dir).commit(checkpoint.name, metadata="new").metadata == "new"


def test_two_refused_copies_of_a_commit_exclude_nothing(scene):
    (spared := scene.agent()).turn()
    delays = random.Random(0)

    def later(delay_s, act, **body):
        time.sleep(delay_s)
        return act(**body)

    for _ in range(100):
        checkpoint, cut = uncut_roll(scene)
        body = {"without": [spared.rollout], "request_id": "first"}
        with ThreadPoolExecutor() as pool:
            copies = [pool.submit(later, delays.uniform(0, 0.04), checkpoint.commit, **body) for _ in "ab"]
            pool.submit(cut)  # It fails if a copy has committed.
        if all(copy.result().status != 200 for copy in copies):
            checkpoint.commit(request_id="second").ok()
            assert spared.rollout in checkpoint.rollouts()


@pytest.mark.parametrize("verb", ["prepare", "open", "commit", "restore"])
def test_a_refused_request_acts_later_only_if_its_trainer_sends_it_again(scene, verb):
    checkpoint, body = scene.checkpoint(), {"timeline": present(scene)}
    if verb == "commit":
        checkpoint, clear = uncut_roll(scene)
    elif verb == "restore":
        clear = checkpoint.take
    else:
        scene.cluster.post(f"{checkpoint.path}/{verb}", request_id="another trainer")
        clear, body = checkpoint.abort, body | {"request_id": "own"}
    refusal = scene.cluster.post(f"{checkpoint.path}/{verb}", **body)
    clear()
    late = scene.cluster.post(f"{checkpoint.path}/{verb}", **body)
    again = scene.cluster.post(f"{checkpoint.path}/{verb}", **body | {"request_id": "a new try"})
    assert [each.status == 200 for each in (refusal, late, again)] == [False, False, True]
    assert b"request_spent" in late.body


@pytest.fixture
def four_hosts(upstream, tmp_path):
    with running_cluster(tmp_path / "run", hosts=4, workers=1, upstreams=[upstream.url]) as cluster:
        yield cluster


def test_a_late_copy_of_a_host_change_undoes_no_later_one(four_hosts):
    cluster = four_hosts

    def state_after(verb, request_id):
        hosts = cluster.post(f"/v1/hosts/h3/{verb}", request_id=request_id).ok()["hosts"]
        return next(host["state"] for host in hosts if host["name"] == "h3")

    assert state_after("add", "needless") == "active"
    assert state_after("drain", "first") != "active"
    assert state_after("add", "needless") != "active"
    assert state_after("add", "second") == "active"
    assert state_after("drain", "first") == "active"


def test_a_late_copy_of_a_refused_host_change_changes_nothing(four_hosts):
    def ask(host, verb, request_id):
        return four_hosts.post(f"/v1/hosts/{host}/{verb}", request_id=request_id)

    ask("h3", "drain", "first").ok()
    for _ in range(2):
        assert ask("h2", "drain", "refused").error == (409, "too_few_hosts")
    ask("h3", "add", "second").ok()
    assert ask("h2", "drain", "refused").error == (409, "request_spent")
    assert {host["state"] for host in four_hosts.get("/v1/hosts").ok()["hosts"]} == {"active"}
    ask("h2", "drain", "third").ok()


@pytest.mark.parametrize("block", ["checkpoint", "rolling"])
@pytest.mark.parametrize("lost", [1, 2])
def test_a_beginning_whose_answer_was_lost_does_not_block_the_next(scene, monkeypatch, block, lost):
    book, step = Rollbook.from_dir(scene.cluster.dir), AsyncRollbook._step
    first, second, losses = scene.checkpoint(), scene.checkpoint(), list(range(lost))

    async def lossy(self, name, action, body):
        answer = await step(self, name, action, body)
        if losses:
            raise Unavailable(f"Answer {losses.pop()} was lost.")
        return answer

    monkeypatch.setattr(AsyncRollbook, "_step", lossy)
    with pytest.raises(Unavailable), getattr(book, block)(first.name):
        pytest.fail("The block ran")
    assert (first.show()["state"] == "aborted") == (lost == 1)
    with book.checkpoint(second.name):
        pass
    assert (first.show()["state"], second.show()["state"]) == ("aborted", "committed")


def test_a_client_does_not_abort_anothers_attempt_of_a_name_that_it_failed_to_begin(scene, monkeypatch):
    book, first = Rollbook.from_dir(scene.cluster.dir), scene.checkpoint()

    async def lost(*_):
        raise Unavailable("The request was lost.")

    with monkeypatch.context() as patch, pytest.raises(Unavailable):
        patch.setattr(AsyncRollbook, "_step", lost)
        book.prepare(first.name)
    first.prepare().ok()
    with pytest.raises(CheckpointRefused, match="busy"):
        book.prepare(scene.checkpoint().name)
    first.commit().ok()


def test_an_old_trainers_request_that_names_no_timeline_ends_no_restored_rollout(scene):
    call = (agent := scene.agent()).turn()
    timeline, path = scene.checkpoint().take().restore().ok()["timeline"], f"/v1/rollouts/{agent.rollout}"
    words = {"finish": {}, "cancel": {}, "abandon": {}, "ack": {"call": call}, "start": {}}
    requests = [("POST", f"{path}/{verb}", body) for verb, body in words.items()]
    requests += [("DELETE", path, {}), ("DELETE", f"{path}?request_id=a", {})]
    for request in *requests, ("POST", "/v1/rollouts/delete", {"rollouts": [agent.rollout]}):
        assert scene.cluster.request_as_given(*request).error == (410, "timeline_ended"), request
    assert agent.tell("finish", timeline=timeline).ok()["state"] == "finished"


def test_a_guard_in_the_query_is_not_ignored(scene):
    cluster, checkpoint, agent, timeline = scene.cluster, scene.checkpoint(), scene.agent(), present(scene)
    epoch = checkpoint.prepare().ok()["epoch"]
    for path in (
        f"{checkpoint.path}/commit?epoch={epoch + 1}",
        f"{checkpoint.path}/abort?epoch={epoch + 1}",
        f"{checkpoint.path}/prepare?request_id=other",
        f"{checkpoint.path}/restore?from_timeline={timeline}",
        f"{checkpoint.path}/commit?timeline={timeline}&timeline={timeline + 1}",
        f"/v1/rollouts/{agent.rollout}/finish?last_call=x",
    ):
        assert cluster.post(path).error == (400, "invalid_request"), path
    assert checkpoint.show()["state"] == "prepared"


@pytest.mark.parametrize("spoil", [lambda body: body[:-1], lambda body: zstandard.compress(b"{}") + body])
def test_a_zstd_body_that_is_not_one_whole_frame_is_refused(scene, spoil):
    cluster, checkpoint = scene.cluster, scene.checkpoint().take()
    body = spoil(zstandard.compress(json.dumps({"dry_run": True}).encode() + b" " * 200))
    headers = bearer(cluster.token) | {"Content-Encoding": "zstd"}
    answer = fetch("DELETE", cluster.next_worker() + checkpoint.path, body, headers)
    assert (answer.status, checkpoint.show()["state"]) == (400, "committed")


@pytest.mark.parametrize("verb", ["prepare", "open"])
def test_a_repeated_commit_cannot_name_more_rollouts_in_without(scene, verb):
    checkpoint, agents = scene.checkpoint(), scene.agents(2)
    a, b = (agent.rollout for agent in agents)
    for agent in agents:
        agent.turn()
    scene.cluster.post(f"{checkpoint.path}/{verb}").ok()
    if verb == "open":
        uncut = [each["rollout"] for each in scene.cluster.get(f"{checkpoint.path}/uncut").rows()]
        holds = scene.cluster.post(f"{checkpoint.path}/hold", rollouts=uncut).ok()["rollouts"]
        released = [{"rollout": each["rollout"], "token": each["token"]} for each in holds]
        scene.cluster.post(f"{checkpoint.path}/release", rollouts=released).ok()
    checkpoint.commit(without=[a]).ok()
    for _ in range(2):
        assert checkpoint.commit(without=[a, b]).error == (409, "without_changed")
        assert checkpoint.commit(without=[a]).ok()["counts"]["without"] == 1
        checkpoint.restore().ok()


def test_a_repeated_commit_cannot_name_fewer_rollouts_in_without(scene):
    checkpoint, agents = scene.checkpoint(), scene.agents(3)
    names = [agent.rollout for agent in agents if agent.turn()]
    agents[0].tell("cancel").ok()
    checkpoint.prepare().ok()
    for _ in range(2):
        checkpoint.commit(without=names).ok()
    assert checkpoint.commit(without=names[:2]).error == (409, "without_changed")
