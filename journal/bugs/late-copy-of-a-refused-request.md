# A late copy of a refused `restore`, `prepare` or `open` acts

**Found by** a model testing late requests from outside. It had been listed as an assumption.

**How it showed** A `restore` with no id was refused, and a copy arrived once the checkpoint existed, and discarded later calls. A copy of a `prepare` that had found its name busy began a pause that nobody ended.

**Cause** A retry has the same bytes as a late copy, and both were served.

**Fix** Both are refused as `request_spent`, and a trainer that is still there sends a new id. Requiring an id from the start would also have broken every program that is never refused.

**What failed** The same rule for a `commit` with no id refused a plain flow: commit, hear `uncut`, cut, and commit again. It was undone, so such a late copy still commits. Its trainer's own commit is then refused if it differs. The rule also refused the manual's recipe of restore, load and restore, so a `load` of that name now lifts it.

**Cost** Over plain HTTP, a try after a refusal needs a new `request_id`, as the manual advised. Two of 28 probes that a model had written from the manual sent none, and had to be changed.

**Test** `tests/cluster/test_stale_requests.py`, `test_a_refused_request_acts_later_only_if_its_trainer_sends_it_again`.
