"""`rollbook explain` and `rollbook rollout show`: what happened to a call, or to a rollout."""

from collections import Counter
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Argument, Option

from rollbook.cli.connect import Exit, Json, Target, with_target
from rollbook.cli.output import plain, print_json, print_table

if TYPE_CHECKING:
    from rollbook.client import Explanation, Tree
    from rollbook.client.inquiries import TreeCall


@with_target()
def explain(
    target: Target,
    call: Annotated[str, Argument(metavar="CALL", help="The `id` in a reply.")],
    checkpoint: Annotated[
        str | None, Option(metavar="NAME", help="By default, the present timeline's latest.")
    ] = None,
    rollout: Annotated[
        str | None, Option(metavar="ID", help="Needed only for a call that release 0.1.0 made.")
    ] = None,
    as_json: Json = False,
) -> None:
    """Say why a call is or is not in a checkpoint and in samples, and which worker saw what.

    Exits with 3 if the checkpoint named with --checkpoint lacks the call, and 1 if either is unknown.

    \b
    Examples:
      rollbook explain chatcmpl-5d1e0c7a9b3f2e48-7-1c-9f86d081884c7d65 --dir run
      rollbook explain chatcmpl-5d1e0c7a9b3f2e48-7-1c-9f86d081884c7d65 --checkpoint step-120 --dir run
    """
    with target.connect(as_json) as book:
        found = book.explain(call, checkpoint=checkpoint, rollout=rollout)
    if as_json:
        print_json(found.as_json())
    else:
        _print_explanation(found)
    if checkpoint and found.checkpoint and not found.checkpoint.holds:
        raise typer.Exit(Exit.REFUSED)


def _print_explanation(found: "Explanation") -> None:
    from rollbook.client.transcript import in_words

    verdict = found.checkpoint.why if found.checkpoint else "This timeline has no checkpoint yet."
    if found.first_checkpoint and found.checkpoint and found.first_checkpoint != found.checkpoint.name:
        verdict += f" This timeline's checkpoints have it from {found.first_checkpoint} on."
    print(plain(verdict), end="\n\n")
    print(plain(f"call     {found.id}"))
    print(plain(f"rollout  {found.rollout}"))
    print(plain(f"fate     {found.fate}. {found.summary}"))
    print(plain(f"samples  {found.training}"))
    if words := in_words(found):
        print(plain(f"arrived  {words}"))
    if error := found.failure:
        print(plain(f"error    {error.status} {error.code}. {error.message}"))
    print(plain(f"parent   {found.lineage}"), end="\n\n")
    print_table(["WORKER", "WHAT IT SAW"], ([each.worker, each.text] for each in found.sightings))


@with_target()
def show(
    target: Target,
    rollout: Annotated[str, Argument(metavar="ID", help="The rollout.")],
    as_json: Json = False,
) -> None:
    """List a rollout's calls with their parents and fates, and the checkpoints that cut across it.

    Exits with 1 if the present timeline has no such rollout.

    \b
    Example:
      rollbook rollout show task-7 --dir run
    """
    with target.connect(as_json) as book:
        tree = book.tree(rollout)
    if as_json:
        print_json(tree.as_json())
    else:
        _print_tree(tree)


def _print_tree(tree: "Tree") -> None:
    fates = Counter(call.fate for call in tree.calls)
    counts = "".join(f", {count:,} {fate}" for fate, count in fates.items())
    print(f"{plain(tree.rollout)}: {tree.state} in timeline {tree.timeline}{counts}")
    if origin := tree.forked_from:
        print(plain(f"forked from {origin.rollout} at {origin.call}"))
    print()
    numbers = {call.id: number for number, call in enumerate(tree.calls, 1)}
    cuts = {cut.after: cut for cut in tree.cuts}
    rows: list[list[object]] = []
    for call in tree.calls:
        first = f"{call.first_checkpoint} (held)" if call.kind == "held" else call.first_checkpoint
        parent = numbers.get(call.parent.id or "", call.parent.link)
        rows.append(
            [numbers[call.id], parent, call.id, call.fate, _trained(call), call.worker, first, _remarks(call)]
        )
        if cut := cuts.get(call.id):
            names = cut.first if cut.checkpoints == 1 else f"{cut.first} to {cut.last} ({cut.checkpoints:,})"
            rows.append(["", "", f"---- checkpoint {names} ----", "", "", "", "", ""])
    print_table(["#", "PARENT", "CALL", "FATE", "TRAINED", "WORKER", "FIRST IN", ""], rows)


def _trained(call: "TreeCall") -> str | None:
    if call.fate != "delivered" or not (call.trained or call.left_out):
        return None
    return f"yes, {call.proof}" if call.trained else f"no, {call.left_out}"


def _remarks(call: "TreeCall") -> str:
    remarks = [call.parent.detail or call.parent.reason, call.cause, "replayed" if call.replays else None]
    return ", ".join(filter(None, remarks))
