# `resume(fresh=True)` returns an earlier resume's answer

**Found by** a model testing the clients from outside.

**How it showed** After a `resume` whose answer was lost, one with `fresh=True` answered `cluster`, and emptied nothing.

**Cause** The id was kept by path alone. The timeline that a lost cluster's client had looked up was not kept at all, so its repeat restored twice.

**Fix** A request is a repeat only if its arguments are equal, and it keeps that timeline. A `prepare` or `open` with other options first ends the unanswered one.

**Test** `tests/cluster/test_repeated_requests.py`, `test_a_resume_with_other_arguments_is_no_repeat` and its two neighbours.
