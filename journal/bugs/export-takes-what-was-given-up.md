# An export took a checkpoint that was given up

**Found by** a model reading the code.

**How it showed.** After a restore of an older checkpoint, `export --archive` and the last line of `archive list` still gave the later one.

**Cause.** Neither read the marks of restores.

**Fix.** Both go by what a resume would take. If that is none, the export asks for a name.

**Test.** `tests/archives/test_newest.py`, `test_an_export_takes_no_checkpoint_that_was_given_up` and `test_all_agree_on_where_the_run_stands`.
