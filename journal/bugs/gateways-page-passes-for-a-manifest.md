# A gateway's own page gets a checkpoint's files deleted, or its manifest replaced

**Found by** a model testing archives from outside, through a faulty gateway in front of a local S3 server.

**How it showed.** A bare 404 for a manifest made a prune delete every data file. A maintenance page with a 200 made a save repair another run's
manifest by overwriting it.

**Cause.** Any 404 meant absent, and one bad read meant damage. A page with a 200 also reads as an empty listing.

**Fix.** Only `NoSuchKey` means absent. A manifest that is listed and cannot be read stops a prune, and the listing on which it deletes must have a
file that it has just written. A save replaces a manifest only if a second read is damaged too, and has the size that the listing gives.

**Cost.** A prune writes and deletes one more empty file.

**Test.** `tests/archives/test_pruning.py`, `test_a_prune_deletes_nothing_while_the_manifests_seem_to_be_absent`; `tests/archives/test_gateways.py`,
`test_a_page_in_place_of_a_manifest_does_not_get_it_replaced`.
