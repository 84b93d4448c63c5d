"""A real run with a rolling checkpoint passes, and its checks bite when its record is doctored."""

import asyncio

from msgspec.structs import replace

from rollbook.drill import record as records
from rollbook.drill import roll_figures, runner
from rollbook.drill.checks import History, check
from rollbook.drill.report import Report
from rollbook.drill.scenarios import Scenario
from rollbook.drill.settings import Rolling, Settings
from tests.drill.runs import TINY


class Run:
    def __init__(self, directory):
        self.record = records.load(directory)
        self.history, (self.roll,) = History(self.record), self.record.pauses
        self.rows, self.cut = self.history.checkpoints[self.roll.name], self.history.cuts(self.roll).cut
        self.register = self.history.registers[self.roll.name]

    def attempt(self, wanted):
        """One that was read at its only try, in a rollout that was cut."""
        for each in self.history.attempts[1]:
            plain = each.taken and len(self.history.tries[1, each.request]) == 1
            if plain and each.rollout in self.cut and wanted(each, self.cut[each.rollout]):
                return each, self.cut[each.rollout]
        raise AssertionError("The run has no such call.")

    def held(self):
        return self.attempt(lambda each, _: each.call in self.rows and self.rows[each.call].kind == "held")

    def change_rows(self, change):
        for listing in self.history.listings("checkpoint"):
            listing.rows = change(listing.rows)


def a_reply_from_after_the_release_is_in(run):
    """It came before the commit, so only its own rollout's times can show that it is late."""
    late, _ = run.attempt(lambda each, hold: hold.ended < each.sent and each.arrived < run.roll.released)
    row = replace(run.history.audit(1)[late.call], kind="delivered")
    run.change_rows(lambda rows: [*rows, row])
    return "late"


def a_reply_from_between_the_opening_and_the_hold_is_out(run):
    lost, _ = run.attempt(lambda each, hold: run.roll.prepared < each.sent and each.arrived < hold.began)
    parents = {lost.call}
    for row in run.rows.values():
        parents |= {row.id} if row.parent.id in parents else set()
    run.change_rows(lambda rows: [row for row in rows if row.id not in parents])
    return "missing"


def a_held_reply_is_out(run):
    attempt, hold = run.held()
    attempt.sent, attempt.latency_s = hold.began - 60, 0.1
    attempt.generated -= 59
    run.change_rows(lambda rows: [row for row in rows if row.id != attempt.call])
    return "missing"


def a_reply_reaches_a_held_rollout(run):
    attempt, hold = run.held()
    attempt.arrived = (hold.answered + hold.released) / 2
    return "reply during a hold"


def a_reply_is_held_for_too_long(run):
    run.held()[0].arrived += 31
    return "held too long"


def a_rollout_that_had_not_begun_is_listed(run):
    run.register.rollouts[f"{next(iter(run.cut))}000"] = None
    return "rollout wrongly listed"


def a_rollout_that_was_never_cut_is_listed(run):
    run.held()[1].outcome = "lapsed"
    return "rollout wrongly listed"


def a_hold_lapses_early(run):
    run.held()[1].outcome = "lapsed"
    return "lapsed early"


def another_try_s_snapshot_is_kept(run):
    run.held()[1].snapshot = "an earlier one"
    return "wrong snapshot"


LIES = [each for name, each in [*globals().items()] if name.startswith(("a_", "another_"))]


def test_a_roll_and_its_restore_keep_every_promise_and_each_lie_about_them_is_caught(kept):
    directory = kept["roll"]
    report = Report.of(records.load(directory))
    assert report.passed, "\n".join(report.verdict_lines())

    figures = dict(roll_figures.measure(Run(directory).history))
    assert figures["rolls_committed"] == 1 and figures["rollouts_cut"] == len(Run(directory).cut) > 0
    assert figures["lost_per_rollout_s"] > 0 and figures["longest_held_reply_s"] > 0
    for lie in LIES:
        violation = lie(run := Run(directory))
        found = {kind for verdict in check(History(run.record)) for kind in verdict.violations}
        assert violation in found, lie.__name__


def test_cuts_at_safe_points_pass_and_one_in_a_tool_is_caught(kept):
    directory = kept["safe-points"]
    report = Report.of(records.load(directory))
    assert report.passed, "\n".join(report.verdict_lines())

    run = Run(directory)
    assert run.cut and all(hold.in_call for hold in run.cut.values())
    first, hold = run.attempt(lambda each, _: each is run.history.of_rollout[each.rollout][0])
    hold.began = hold.answered = first.arrived + 1e-6
    assert any("no safe point" in verdict.violations for verdict in check(History(run.record)))


def test_a_trainer_that_is_lost_in_a_roll_releases_nothing(tmp_path):
    async def walk_away(trainer):
        await trainer.play(1)
        await trainer.try_roll(expect="refused", limit_s=8, lost_after_s=3)
        await trainer.play(1)

    settings = Settings(TINY, workers=1, processes=1, hold_s=20, rolling=Rolling(over_s=1, running=1))
    asyncio.run(runner.run(Scenario("test", walk_away, settings), tmp_path, print))
    record = records.load(tmp_path)
    assert any(hold.state == "held" and not hold.released for hold in record.holds)
    assert [verdict.violations for verdict in check(History(record)) if verdict.violations] == []
