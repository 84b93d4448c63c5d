"""How a request can fail. Every error survives pickling, since trainers pass them between processes."""

from rollbook.client.records import Checkpoint

_DOING = {
    "hold": "hold rollouts for",
    "release": "release rollouts from",
    "list": "list the uncut rollouts of",
}


class RollbookError(Exception):
    """The base of every error that the client raises about a cluster."""


class RequestRejected(RollbookError):
    """The cluster understood the request and said no. Asking again will not help."""

    def __init__(self, status: int, code: str, message: str) -> None:
        super().__init__(status, code, message)
        self.status = status
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.message} ({self.status} {self.code})"


class TimelineEnded(RequestRejected):
    """The run was restored, so what this program knows of its rollouts may have been undone."""


class Unavailable(RollbookError):
    """No worker gave an answer in time. The request may have taken effect, and is safe to repeat."""


def commit_unknown(name: str) -> str:
    return (
        f"Whether {name!r} is committed is unknown. Keep its snapshots and the previous checkpoint's, and "
        "commit again to find out: with this client, or with the same arguments."
    )


class IncompleteListing(RollbookError):
    """A listing broke off. The rows that it gave are not the whole list."""


class UnprovenWarning(UserWarning):
    """Over half of a finished rollout's replies lack proof, and so are not trained on."""


class NotSaved(RollbookError):
    """The checkpoint is committed, and the cluster's archive lacks it."""

    def __init__(self, checkpoint: Checkpoint, code: str, message: str) -> None:
        super().__init__(checkpoint, code, message)
        self.checkpoint = checkpoint
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return (
            f"Checkpoint {self.checkpoint.name!r} is committed, but not saved: {self.message} ({self.code})\n"
            "Keep its snapshots and those of the last saved one. Commit it again to wait for another try."
        )


class CheckpointRefused(RollbookError):
    """A step of a checkpoint did not reach its state. `checkpoint` is where that name stands now."""

    def __init__(self, checkpoint: Checkpoint, action: str, epoch: int | None = None) -> None:
        super().__init__(checkpoint, action, epoch)
        self.checkpoint = checkpoint
        self.action = action
        self.epoch = epoch

    @property
    def reason(self) -> str | None:
        return self.checkpoint.reason

    def __str__(self) -> str:
        found = self.checkpoint
        cannot = f"Cannot {_DOING.get(self.action, self.action)} checkpoint {found.name!r}"
        if self.epoch not in (None, found.epoch):
            return (
                f"{cannot} of epoch {self.epoch}: the name belongs to the attempt of epoch {found.epoch}, "
                f"which is {found.state}.\nThat attempt is untouched. Do not pair these snapshots with it."
            )
        if found.state == "committed":
            return f"{cannot}: it is already committed.\nIt stays as it is. Give the next one a new name."
        if found.reason == "uncut":
            return f"{cannot}: {found.detail}"
        if found.state in ("preparing", "prepared", "rolling"):
            return f"{cannot}: it is still {found.state}.\nNothing is decided yet. Ask again, or abort it."

        lines = [f"{cannot}: it was {found.state}" + (f" ({found.reason})." if found.reason else ".")]
        if found.detail:  # It names the workers or calls, and says what to do about them.
            lines.append(found.detail)
        if found.doubted:
            more = f" and {len(found.doubted) - 10} more" if len(found.doubted) > 10 else ""
            lines.append(f"Rollouts in doubt: {', '.join(found.doubted[:10])}{more}.")
        lines.append(
            "The last committed checkpoint is still the restore point: "
            "keep its snapshots, and discard any taken for this attempt."
            + " The name may be prepared again."
            * (found.reason != "name_taken")
        )
        return "\n".join(lines)
