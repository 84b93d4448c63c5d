# A `Runner` fork finds only its source's last reply by `previous_response_id`

**Found by** an outside tester, a model. It is open.

**How it showed.** An agent made a turn and then a side call, and was forked. Each try of the copy got 400 `previous_response_not_found`.

**Cause.** A child stores the line of one reply, and `Runner` forks at the last.

**Why it stays.** Choosing another reply is a guess: the longest line is a dead one after a compaction, and two threads need two. Reading from the source fails once that is released or rewound. So a child would have to store several prefixes, which changes the ledger's and the archive's formats.

**Test.** `trainers/test_in_sandbox.py`, `test_a_fork_can_name_a_reply_from_before_its_sources_last_side_call`, is expected to fail.
