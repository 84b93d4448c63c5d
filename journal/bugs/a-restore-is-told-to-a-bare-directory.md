# A host that lacked the mount told its own directory of a restore

**Found by** the model that had just made the archive [store where its run stands](../where-a-run-stands.md).

**How it showed.** By reading, before its release. A restore or a pin was answered though the real archive had not heard of it.

**Cause.** The host that had the request told whatever directory it found at the archive's path.

**Fix.** A host that sees no checkpoint leaves that to the others, as it does a resume's search.

**Test.** `tests/archives/test_new_clusters.py`: `test_a_host_with_a_bare_directory_leaves_restores_pins_and_resumes_to_the_others`.
