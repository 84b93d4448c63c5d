# `[retention]`, set at an upgrade, deleted what a resume needed

**Found by** an outside tester, a model.

**How it showed.** Within a second of the first start, the count removed 0.3.0's resume point and the checkpoints that `Runner`'s folders named.

**Cause.** That release noted no prefix and no pin, and the thinning ran before any job could.

**Fix.** The thinning spares that release's checkpoints until a job has resumed, and thins the later ones meanwhile. A name that a job owns is always pinned.

**Test.** `tests/archives/test_earlier.py`: `test_a_count_spares_what_has_no_prefix_noted_until_a_job_resumes_and_what_a_job_owns`.
