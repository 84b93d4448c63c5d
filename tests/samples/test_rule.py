"""The rule for samples, against a naive reading of its definition, over arbitrary trees."""

import struct
import tracemalloc
from collections import Counter
from dataclasses import dataclass

from hypothesis import given, settings
from hypothesis import strategies as st

from rollbook.core.commands import Step
from rollbook.core.lineage import Link
from rollbook.core.worker.samples import Builder, Delta, Medium, Origin

TOKENS = st.lists(st.sampled_from([0, 1, 256, 2**32 - 1]), max_size=4)
seeded = settings(derandomize=True, max_examples=400, deadline=None)


@dataclass
class Call:
    step: Step
    parent: "Call | None"
    prompt: list
    reply: list
    shared: int

    @property
    def whole(self):
        return self.prompt + self.reply

    @property
    def extends(self):
        return bool(self.parent) and self.prompt[: len(self.parent.whole)] == self.parent.whole

    def delta(self):
        return Delta(
            self.shared, packed(self.prompt[self.shared :]), packed(self.reply), bytes(4 * len(self.reply))
        )


def packed(ids):
    return struct.pack(f"<{len(ids)}I", *ids)


@st.composite
def forests(draw):
    calls = []
    for index in range(draw(st.integers(1, 14))):
        parent = draw(st.sampled_from([*calls, None]))
        inherited = parent.whole if parent else []
        if draw(st.integers(0, 3)) == 3:
            inherited = inherited[: draw(st.integers(0, len(inherited)))]
        link = (
            Link("verified", parent.step.id)
            if parent
            else draw(st.sampled_from([Link("root"), Link("unresolved", reason="no_match")]))
        )
        # The ledger may know of less overlap than there is.
        shared = draw(st.sampled_from([len(inherited), len(inherited) // 2, 0]))
        calls.append(
            Call(Step(f"c{index}", link, "delivered"), parent, inherited + draw(TOKENS), draw(TOKENS), shared)
        )
    return {call.step.id: call for call in calls}


def build(calls):
    builder = Builder([call.step for call in calls.values()])
    return [sample for call in calls.values() for sample in builder.add(call.step, call.delta())]


@seeded
@given(forests())
def test_samples_are_the_longest_runs(calls):
    runs = []
    for call in calls.values():
        if not any(other.parent is call and other.extends for other in calls.values()):
            run = [call]
            while run[0].extends:
                run.insert(0, run[0].parent)
            runs.append(([each.step.id for each in run], packed(call.whole)))
    built = [([span.call for span in sample.spans], sample.token_ids) for sample in build(calls)]
    assert sorted(built) == sorted(runs)


@seeded
@given(forests())
def test_each_reply_is_trained_on_once_and_after_its_own_prompt(calls):
    trained = Counter()
    for sample in build(calls):
        for span in sample.spans:
            assert sample.token_ids[: 4 * span.start] == packed(calls[span.call].prompt)
            assert sample.token_ids[4 * span.start : 4 * span.end] == packed(calls[span.call].reply)
            trained[span.call] += span.trained
    assert trained == dict.fromkeys(calls, 1)


@seeded
@given(forests())
def test_each_sample_says_why_it_is_apart(calls):
    for sample in build(calls):
        split = sample.split
        call = calls[split.call]
        assert split.call == next(span.call for span in sample.spans if span.trained)
        if not call.parent:
            assert (split.reason, split.detail) == (call.step.parent.link, call.step.parent.reason)
        elif call.extends:
            first = next(other for other in calls.values() if other.parent is call.parent and other.extends)
            assert split.reason == "fork" and first is not call
        else:
            theirs, at = call.parent.whole, split.token
            assert call.prompt[:at] == theirs[:at] and call.prompt[at : at + 1] != theirs[at : at + 1]
            if split.reason == "reply_rewritten":
                assert len(calls[split.detail].prompt) <= at < len(calls[split.detail].whole)
            else:
                assert split.reason == "prompt_rewritten" and at < len(call.parent.prompt)


def test_whole_prompts_are_let_go_as_their_samples_come_out():
    """A harness that rewrites its system prompt on every turn has every prompt stored whole."""
    turns, prompt_bytes = 330, 4 * 32_000
    steps = [
        Step(f"c{n}", Link("verified", f"c{n - 1}") if n else Link("root"), "delivered") for n in range(turns)
    ]
    builder, count = Builder(steps), 0
    tracemalloc.start()
    try:
        for n, step in enumerate(steps):
            count += len(
                builder.add(step, Delta(0, packed([n]) * (prompt_bytes // 4), packed([7]), bytes(4)))
            )
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert count == turns
    assert peak < 10 * prompt_bytes


def test_redone_turns_make_one_sample_that_keeps_each_token_and_image_once():
    """Their links are ambiguous, so each row has its whole history."""
    link, turns = Link("unresolved", reason="ambiguous"), range(20)
    steps = [Step(f"c{n}", link, "delivered", matched=f"c{n - 1}" if n else None) for n in turns]
    builder, found = Builder(steps), []
    for n, step in enumerate(steps):
        origin = Origin(media=tuple(Medium(k, b"image %d" % k) for k in range(n + 1)), turns=n + 1)
        found += builder.add(
            step, Delta(0, packed(range(2 * n + 1)), packed([2 * n + 1]), bytes(4), (), origin)
        )
    (sample,) = found
    assert (sample.token_ids, sample.media) == (packed(range(40)), [b"image %d" % n for n in turns])
    assert [(span.start, span.trained) for span in sample.spans] == [(2 * n + 1, True) for n in turns]
    assert sum(len(span.delta.prompt) for span in sample.spans) == 4 * len(turns)
    assert len({id(each.part) for span in sample.spans for each in span.delta.origin.media}) == len(turns)
