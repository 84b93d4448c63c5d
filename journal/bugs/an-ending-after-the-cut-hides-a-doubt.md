# A roll commits over a lost worker's doubt, if its rollout ends after the cut

**Found by** a model testing the ledger's rules from outside.

**How it showed.** A worker was killed while it sent a released reply, and the trainer cancelled or rewound that rollout. The roll committed with no `doubted`, and listed the rollout to resume.

**Cause.** The ending settled the doubt, though a restore undoes that ending. A pause looked for such calls, and a roll had a check of its own.

**Fix.** Both use `queries.ended_in_doubt`, which now also looks in a life that a rewind has ended.

**Test.** `tests/core/test_doubts_in_rolls.py`.
