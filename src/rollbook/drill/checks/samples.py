"""Each sample holds exactly the tokens that the stub was given and generated, and trains on each reply once.

An agent's requests follow from the seed and from the replies that it took, so the check plays each rollout
again, through the stub's model. Nothing that it expects comes from the cluster's stored tokens. Which calls
belong in samples is for `seen.py` to judge.
"""

import re
from collections import Counter, defaultdict
from dataclasses import replace
from functools import cache

import msgspec

from rollbook import stub
from rollbook.drill.checks import unconfirmed
from rollbook.drill.checks.history import History
from rollbook.drill.checks.moment import Moment
from rollbook.drill.checks.verdict import Verdict
from rollbook.drill.record import Row, SampleDigest, Samples, TrainedRun, digest
from rollbook.drill.settings import Settings
from rollbook.drill.traffic.episode import Episode, Reply, Script
from rollbook.stub.template import TOKEN_BYTES

Truth = dict[str, stub.Generation]
_script = cache(Script)
_RULE = "rollouts whose samples were read"


def check(history: History, verdict: Verdict) -> None:
    readings: dict[str, list[tuple[list[Row], list[SampleDigest]]]] = defaultdict(list)
    for reading in history.record.samples:
        if reading.checkpoint:
            ledger = history.checkpoints.get(reading.checkpoint, {})
        else:
            ledger = history.audit(reading.timeline, before=reading.at) or {}
            _check_ledger(history, reading, ledger, verdict)
        rows: dict[str, list[Row]] = defaultdict(list)
        for row in ledger.values():
            rows[row.rollout].append(row)
        verdict.unjudged["rollouts whose tokens were not checked"] += reading.unread  # As it was told to.
        for rollout, samples in reading.rollouts.items():
            readings[rollout].append((rows[rollout], samples))
    for rollout, found in readings.items():
        truth = _play_again(history, rollout)
        for listed, samples in found:
            delivered = {row.id for row in listed if row.fate == "delivered"}
            verdict.meet(_RULE)
            # A reply that only a proxy got cannot be played again, which matters only if a sample has it.
            unknown = (
                delivered.intersection(call for sample in samples for call in sample.calls) - truth.keys()
            )
            if unknown or any(row.fate in ("open", "in_doubt") for row in listed):
                near = history.met_a_fault(rollout)
                verdict.pass_over(_RULE, "rollouts whose samples cannot be foretold", near_a_fault=near)
            else:
                _Rollout(
                    rollout, listed, {call: truth[call] for call in delivered & truth.keys()}, verdict
                ).check(samples)


def _check_ledger(history: History, reading: Samples, ledger: dict[str, Row], verdict: Verdict) -> None:
    """Samples that agree with an incomplete ledger prove nothing, and a later audit would hide the gap."""
    moment = Moment(history, reading.timeline, reading.at, reading.at)
    for attempt in history.kept_replies(reading.timeline):
        if attempt.arrived < reading.at:
            row = ledger.get(attempt.call or "")
            if not row or (row.fate != "delivered" and not unconfirmed.may_be_undelivered(moment, attempt)):
                verdict.violate("not delivered when samples were read", history.describe(attempt))


def _play_again(history: History, rollout: str) -> Truth:
    """What the stub made of each call that reached a socket, in any timeline, if the record can tell."""
    scripted = re.fullmatch(r"(.+)-(\d+)-(\d+)", rollout)
    if not scripted:
        return {}
    run, agent, number = scripted.groups()
    settings = msgspec.convert(history.record.start.settings, Settings)
    script = _script(run, settings.seed, settings.profile)
    after: dict[str | None, Episode] = {None: script.begin(int(agent), int(number))}
    truth: Truth = {}
    for attempt in history.of_rollout.get(rollout, ()):
        if not attempt.call or attempt.call in truth or attempt.parent not in after:
            continue
        episode = replace(after[attempt.parent], rerun=attempt.rerun)
        requests = (script.request(episode, 1, role) for role in script.roles(episode))
        if request := next((each for each in requests if each.identity == attempt.request), None):
            body = msgspec.json.decode(b"".join(request.parts(stream=False)))
            truth[attempt.call] = made = stub.generate(body, settings.stub_seed, attempt.draw)
            after[attempt.call] = script.go_on(episode, Reply(attempt.call, made.message))
    return truth


class _Rollout:
    def __init__(self, name: str, rows: list[Row], truth: Truth, verdict: Verdict) -> None:
        self._name, self._rows, self._truth, self._verdict = name, rows, truth, verdict

    def _extensions(self, listed: set[str]) -> dict[str, str]:
        """The call that each goes on from. A redone turn's link is ambiguous, but its sample is whole."""
        truth, judged, found = self._truth, {row.id for row in self._rows if row.judged}, {}
        for row in self._rows:
            redone = row.parent.only_candidate
            above = row.parent.id or (redone if redone in listed else None) or ""
            if (
                row.id in truth
                and (row.id in judged) == (above in judged)
                and (parent := truth.get(above))
                and truth[row.id].rendered_prompt.startswith(parent.rendered_prompt + parent.rendered_reply)
            ):
                found[row.id] = above
        return found

    def check(self, samples: list[SampleDigest]) -> None:
        listed = {call for sample in samples for call in sample.calls}
        if strangers := listed - self._truth.keys():
            self._violate("undelivered call in a sample", strangers)
            return
        extends = self._extensions(listed)
        continued = {extends.get(call) for call in listed}
        trained = Counter(call for sample in samples for call in self._check_tokens(sample))
        if wrong := [call for call in listed if trained[call] != 1]:
            self._violate("not trained on exactly once", wrong)
        leaves = Counter(sample.calls[-1] for sample in samples)
        for sample in samples:
            calls = sample.calls
            whole = [extends.get(call) for call in calls] == [None, *calls[:-1]]
            if not whole or calls[-1] in continued or leaves[calls[-1]] > 1:
                self._violate("sample is no longest run", calls)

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

    def _violate(self, kind: str, calls: list[str] | set[str]) -> None:
        self._verdict.violate(kind, f"rollout {self._name}, calls {', '.join(sorted(calls))}")
