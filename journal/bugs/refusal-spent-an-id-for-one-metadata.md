# A refusal spent a commit's id for one metadata only

**Found by** a model testing late copies of requests from outside.

**How it showed.** A roll's commit timed out. Its repeat, with the same id and more snapshots, was refused as `uncut`. The first copy then committed, and the real commit
succeeded with its snapshot ids dropped.

**Cause.** The note of a refusal had the metadata's digest as well as the id.

**Fix.** With an id, the note has only the epoch and the id.

**Cost.** A trainer that uses one id again after a refusal gets `request_spent` even with new metadata. The Python client draws another. No format changes.

**Test.** `tests/cluster/test_stale_requests.py`: `test_a_refusal_spends_a_commits_id_whatever_its_metadata`.
