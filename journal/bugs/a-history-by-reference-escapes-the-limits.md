# The history behind `previous_response_id` is not held to a request's limits

**Found by** a model testing limits from outside.

**How it showed.** 50 calls, each within the limit of 400,000 JSON values, made a history whose parsing got a worker fenced.

**Cause.** Only its bytes were counted.

**Fix.** Its messages are held to the limits on values, commas, brackets and numbers, as if the request had spelled them out.

**Cost.** Such a history gets 413.

**Test.** `tests/limits/test_requests.py`, `test_a_history_by_reference_may_be_no_more_complex_than_one_spelled_out`.
