# A killed repeat drops a roll's snapshot ids

**Found by** a model testing the fix for repeated requests from outside.

**How it showed** The advised `checkpoint commit` was killed as it waited. Run again, it committed with no ids or metadata.

**Cause** It had removed the only copy before it sent.

**Fix** The repeat writes its own copy before it sends, and removes that once it has an answer.

**Test** `tests/cluster/test_repeated_requests.py`, `test_a_commands_commit_stays_on_disk_until_its_repeat_has_an_answer`.
