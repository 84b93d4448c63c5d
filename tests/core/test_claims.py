"""Who gets a cluster that another job has claimed."""

import pytest
from msgspec.structs import replace

from rollbook.core.cluster import claims
from rollbook.core.cluster.claims import Applicant
from rollbook.core.cluster.ownership import Claim
from rollbook.core.cluster.run import Run
from rollbook.core.errors import ApiError

FIRST, BRANCH = Applicant("first", "1"), Applicant("branch", "2", follows="first")


def after(run, change):
    return replace(change.run, serial=run.serial + 1) if change else run


def claimed(run, job, unanswered=0):
    return after(run, claims.claim(run, job, unanswered))


def unopposed(run, job):
    asked = claimed(run, job)
    assert asked.name == run.name
    return claimed(asked, job, asked.holding.asked)


@pytest.fixture
def run():
    return claimed(Run("cluster", ("h",), 1), FIRST)


def test_an_unrelated_job_is_refused_even_if_the_holder_is_silent(run):
    run = after(run, claims.ask(run))
    for job in Applicant("other", "2"), Applicant("other", "2", follows="a third"):
        with pytest.raises(ApiError, match="holds the run 'first'"):
            claimed(run, job, run.holding.asked)
        assert claimed(run, job._replace(take_over=True)).holding.related[-1] == "other"


def test_an_answer_keeps_a_branch_out_even_if_another_has_asked_since(run):
    asked = claimed(run, BRANCH)
    answered = claimed(asked, FIRST)
    for now in answered, claimed(answered, BRANCH):
        with pytest.raises(ApiError, match="is at work"):
            claimed(now, BRANCH, asked.holding.asked)


def test_branches_and_their_source_follow_one_another_after_kills(run):
    for job in BRANCH, Applicant("second branch", "3", follows="first"), FIRST, Applicant("branch", "4"):
        run = unopposed(run, job)
        assert (run.name, run.holding.holder, run.holding.asked) == (job.name, job.holder, 0)


def test_a_job_that_took_over_is_no_relative_of_the_one_before(run):
    run = claimed(run, Applicant("other", "2", take_over=True))
    with pytest.raises(ApiError, match="holds the run 'other'"):
        claimed(run, FIRST)


def test_a_replaced_process_cannot_give_up_its_successors_claim(run):
    run = claimed(run, FIRST._replace(holder="again"))
    assert claims.give_up(run, FIRST.holder) is None
    assert claimed(after(run, claims.give_up(run, "again")), Applicant("other", "2")).name == "other"


def test_a_resume_and_a_claim_keep_each_other_out(run):
    with pytest.raises(ApiError, match="holds the run 'first'"):
        Claim().staked(run)
    assert Claim("first").staked(run).holding == run.holding
    with pytest.raises(ApiError, match="holds the run 'named'"):
        claimed(Claim("named", take_over=True).staked(run), BRANCH)
