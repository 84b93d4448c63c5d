"""Each sample holds exactly the tokens that the stub was given and generated, and trains on each reply once.

An agent's requests follow from the seed and from the replies that it took, so the check plays each rollout
again, through the stub's model. Nothing that it expects comes from the cluster's stored tokens.
"""

import re
from collections import Counter, defaultdict
from dataclasses import replace
from functools import cache

import msgspec

from rollbook import stub
from rollbook.drill.checks.history import History
from rollbook.drill.checks.verdict import Verdict
from rollbook.drill.record import Row, SampleDigest, Samples, TrainedRun, digest
from rollbook.drill.settings import Settings
from rollbook.drill.traffic.episode import Episode, Reply, Script
from rollbook.stub.template import TOKEN_BYTES

Truth = dict[str, stub.Generation]
_script = cache(Script)


def check(history: History, verdict: Verdict) -> None:
    for reading in history.record.samples:
        settings = msgspec.convert(history.record.start.settings, Settings)
        rows: dict[str, list[Row]] = defaultdict(list)
        ledger = history.audit(reading.timeline, before=reading.at) or {}
        _check_ledger(history, reading, ledger, verdict)
        for row in ledger.values():
            rows[row.rollout].append(row)
        verdict.count("rollouts whose samples were not read", reading.unread)
        for rollout, samples in reading.rollouts.items():
            truth = _play_again(history, settings, rollout, rows[rollout])
            if truth is None:
                verdict.count("rollouts whose samples cannot be foretold")
            else:
                _Rollout(history, rollout, rows[rollout], truth, verdict).check(samples)


def _check_ledger(history: History, reading: Samples, ledger: dict[str, Row], verdict: Verdict) -> None:
    """Samples that agree with an incomplete ledger prove nothing, and a later audit would hide the gap."""
    for attempt in history.attempts[reading.timeline]:
        if attempt.taken and attempt.arrived < reading.at:
            row = ledger.get(attempt.call or "")
            if not row or row.fate != "delivered":
                verdict.violate("not delivered when samples were read", history.describe(attempt))


def _play_again(history: History, settings: Settings, rollout: str, rows: list[Row]) -> Truth | None:
    """What the stub made of each delivered call. None if the record cannot tell."""
    scripted = re.fullmatch(r"(.+)-(\d+)-(\d+)", rollout)
    if not scripted:
        return None
    run, agent, number = scripted.groups()
    script = _script(run, settings.seed, settings.profile)
    after: dict[str | None, Episode] = {None: script.begin(int(agent), int(number))}
    truth: Truth = {}
    if any(row.fate in ("open", "in_doubt") for row in rows):
        return None
    for row in (row for row in rows if row.fate == "delivered"):
        attempt = history.first_receipt.get(row.id)
        if not attempt or attempt.parent not in after:
            return None
        episode = after[attempt.parent]
        requests = (
            script.request(replace(episode, first_sample=first), 1) for first in (None, Reply("", {}))
        )
        request = next((each for each in requests if each.identity == attempt.request), None)
        if not request:
            return None
        body = msgspec.json.decode(b"".join(request.parts(stream=False)))
        truth[row.id] = stub.generate(body, settings.stub_seed)
        reply = Reply(row.id, truth[row.id].message)
        episode = script.advance(episode, reply)
        after[row.id] = script.advance(episode, reply) if episode.first_sample else episode
    return truth


class _Rollout:
    def __init__(self, history: History, name: str, rows: list[Row], truth: Truth, verdict: Verdict) -> None:
        self._history, self._truth, self._verdict = history, truth, verdict
        self._name = name
        self._quoted = {row.parent.id for row in rows}
        self._extends = {
            row.id: row.parent.id
            for row in rows
            if row.id in truth
            and (parent := truth.get(row.parent.id or ""))
            and truth[row.id].rendered_prompt.startswith(parent.rendered_prompt + parent.rendered_reply)
        }

    def check(self, samples: list[SampleDigest]) -> None:
        listed = {call for sample in samples for call in sample.calls}
        if strangers := listed - self._truth.keys():
            self._violate("undelivered call in a sample", strangers)
            return
        continued = {self._extends.get(call) for call in listed}
        trained = Counter(call for sample in samples for call in self._check_tokens(sample))
        if wrong := [call for call in listed if trained[call] != 1]:
            self._violate("not trained on exactly once", wrong)
        leaves = Counter(sample.calls[-1] for sample in samples)
        for sample in samples:
            calls = sample.calls
            whole = [self._extends.get(call) for call in calls] == [None, *calls[:-1]]
            if not whole or calls[-1] in continued or leaves[calls[-1]] > 1:
                self._violate("sample is no longest run", calls)
        self._check_left_out(listed)

    def _check_tokens(self, sample: SampleDigest) -> list[str]:
        """Returns the calls that it trains on."""
        last = self._truth[sample.calls[-1]]
        tokens = last.prompt_token_ids + last.token_ids
        if sample.tokens != digest(tokens):
            self._violate("altered sample tokens", sample.calls)
        replies = {}
        for call in sample.calls:
            made = self._truth[call]
            start = len(made.rendered_prompt) // TOKEN_BYTES
            replies[TrainedRun(start, start + len(made.token_ids), digest(made.logprobs))] = call
        if not sample.well_formed or any(run not in replies for run in sample.trained):
            self._violate("altered mask or logprobs", sample.calls)
        self._verdict.count("samples checked")
        self._verdict.count("sample tokens checked", len(tokens))
        return [replies[run] for run in sample.trained if run in replies]

    def _check_left_out(self, listed: set[str]) -> None:
        """The record has no acks, but an agent acks only a reply that it took."""
        equals: dict[str, set[str]] = defaultdict(set)
        for call in self._truth:
            equals[self._history.first_receipt[call].request].add(call)
        for calls in equals.values():
            quoted = calls & self._quoted
            if quoted - listed or not calls & listed:
                self._violate("call in no sample", calls - listed)
            unused = {call for call in (calls & listed) - quoted if not self._taken(call)}
            if unused and len(calls & listed) > 1:
                self._violate("dead branch in a sample", unused)

    def _taken(self, call: str) -> bool:
        return any(each.taken for calls in self._history.receipts.values() for each in calls.get(call, ()))

    def _violate(self, kind: str, calls: list[str] | set[str]) -> None:
        self._verdict.violate(kind, f"rollout {self._name}, calls {', '.join(sorted(calls))}")
