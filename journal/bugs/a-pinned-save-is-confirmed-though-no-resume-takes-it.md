# A pinned save was confirmed though no resume would take it

**Found by** the project, which had listed it as intended. An outside tester, a model, showed it.

**How it showed.** A trainer that pinned its prefix was replaced, and was still told `saved`.

**Cause.** Every pinned name was taken for one that its trainer finds by name.

**Fix.** Only a name that a `Runner` job owns is exempt. A save by request says `run_moved` for any commit that the cluster goes on from, and not only for its last.

**Test.** `tests/archives/test_lineage.py`: `test_a_replaced_job_that_commits_again_stays_behind_and_is_told`.
