# `export` replaces a file that appeared while it ran

**Found by** a model testing the Python clients from outside.

**How it showed.** Two exports to one name both exited with 0, and the slower replaced the other's file without `--force`.

**Cause.** The name was checked only at the start.

**Fix.** Without `--force` the name is taken with a hard link, which fails if it exists. Where there are no links, an empty file reserves it first.

**Cost.** None.

**Test.** `tests/samples/test_export.py`, `test_a_file_that_appears_during_an_export_is_not_replaced`.
