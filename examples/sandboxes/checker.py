"""Judges the ledger and the samples by each sandbox's own files, and by nothing that rollbook told it."""

import json


def keep_files(read, evidence):
    """mini-swe-agent's history has every reply that it acted on, and `log` has what their commands wrote."""
    messages = json.loads(read("history.json"))["messages"]
    replies = [each["extra"]["response"] for each in messages if each["role"] == "assistant"]
    found = {"calls": [each["id"] for each in replies], "log": read("log").decode().split()}
    found["tokens"] = [each["usage"]["completion_tokens"] for each in replies]
    evidence.mkdir(exist_ok=True)
    (evidence / read.name.partition("--")[0]).write_text(json.dumps(found))


def faults(book, result, own, steps):
    """A fork's first calls are its parent's, and must be neither its rows nor trained on."""
    calls, [sample, *more] = own["calls"], result.samples
    first = calls.index(sample.forked_from.call) + 1 if sample.forked_from else 0
    rows = [row for row in book.calls(result.rollout) if row.fate != "abandoned"]
    found = {
        "a command was skipped or run twice": own["log"] != [str(step) for step in range(steps)],
        "its rows are not its replies": [(row.id, row.fate) for row in rows]
        != [(call, "delivered") for call in calls[first:]],
        "a row has the wrong parent": [row.parent.id for row in rows] != [None, *calls][first:-1],
        "it has several samples": more,
        "other replies are trained on": [each.call for each in sample.spans if each.trained] != calls[first:],
        "other tokens are trained on": sample.loss_mask.sum() != sum(own["tokens"][first:]),
    }
    return [what for what, wrong in found.items() if wrong]


def report(book, results, folder, began_before):
    """Returns an exit code."""
    steps = len(json.loads((folder / "script.json").read_text())["tasks"][0]["replies"]) - 1
    exact = 0
    for result in results:
        own = json.loads((folder / "evidence" / result.rollout).read_text())
        wrong = faults(book, result, own, steps)
        if not result.samples[0].forked_from and result.rollout not in began_before:
            wrong.append("it was started again from nothing")
        exact += not wrong
        for what in wrong:
            print(f"{result.rollout}: {what}")
    print(f"{exact} of {len(results)} rollouts are exact")
    return int(exact < len(results))
