"""The arguments of a commit, which a repeat may leave out but not change."""

from typing import Any

from rollbook.client import snapshot_ids
from rollbook.client.errors import CheckpointRefused, NotSaved, RequestRejected
from rollbook.client.unanswered import Request

Arguments = dict[str, Any]
"""Those that were given, as JSON."""
_CONTENTS = ("metadata", "snapshots", "without")


def objection(first: Arguments, repeat: Arguments) -> RequestRejected | None:
    """What the cluster would say, had it got both. The first may be on its way."""
    without = set(first.get("without", ()))

    def meaning(name: str, value: Any) -> Any:
        if name == "snapshots":
            return {rollout: id for rollout, id in value.items() if id is not None and rollout not in without}
        return set(value) if name == "without" else value

    for name in _CONTENTS:
        if name in first and name in repeat and meaning(name, first[name]) != meaning(name, repeat[name]):
            return RequestRejected(
                409,
                "without_changed" if name == "without" else "metadata_changed",
                f"`{name}` differs from that of an earlier commit of this attempt, which may have arrived. "
                "Commit with the name alone, or abort.",
            )
    return None


def require_whole(unsent: Arguments, given: Arguments, epoch: int | None) -> None:
    """`unsent` never learned its attempt, so nothing of it can be filled in, nor dropped in silence."""
    own = epoch is not None and not is_bare(given)
    if not own and (lacking := [name for name in _CONTENTS if name in unsent and name not in given]):
        raise RequestRejected(
            400,
            "invalid_request",
            f"An earlier commit of this name was never sent, and it also had `{'` and `'.join(lacking)}`. "
            "Commit again, with all that this attempt is to have. To leave any of that out, give its "
            "epoch and its metadata, even if that is {}.",
        )


def is_bare(given: Arguments) -> bool:
    return not given.keys() & set(_CONTENTS)


def begun_elsewhere(name: str) -> RequestRejected:
    """For a bare commit. Whoever began the attempt may have sent one with contents, which never arrived."""
    return RequestRejected(
        409,
        "epoch_required",
        f"Checkpoint {name} was begun elsewhere, so nothing here knows what its commit is to have. "
        "Give its metadata, snapshot ids and `without`, or its epoch if it has none of those. Or abort it.",
    )


def sequel(request: Request, answer: CheckpointRefused | RequestRejected | NotSaved) -> Request | None:
    """What the next commit goes on from, if this answer calls for one."""
    if isinstance(answer, NotSaved):
        return Request(request.subject, request.verb, {"wait_saved": True}, found=request.found)
    if not request.repeated:  # Its caller has every argument at hand.
        return None
    if isinstance(answer, CheckpointRefused):
        found = answer.checkpoint
        if found.state not in ("preparing", "rolling") or found.epoch != answer.epoch:
            return None
    elif answer.status in (404, 410):
        return None
    kept = dict(request.arguments)
    if isinstance(answer, RequestRejected):  # It may be for want of an archive.
        kept.pop("wait_saved", None)
    noted = request.found | {"refused": True}
    return Request(request.subject, request.verb, kept, request.id, noted, repeated=True)


def body_of(arguments: Arguments) -> dict[str, Any]:
    body = {name: value for name in ("without", "on_doubt", "wait_saved") if (value := arguments.get(name))}
    if "metadata" in arguments or arguments.get("snapshots"):
        body["metadata"] = snapshot_ids.pack(arguments.get("metadata", {}), arguments.get("snapshots", {}))
    return body
