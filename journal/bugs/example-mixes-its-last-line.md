# The rolling example can mix its last line

**Found by** a model working on the project.

**How it showed.** With `--crash`, two threads could mix the last line, which the test wants to be `crashing`. No record of such a run was kept.

**Cause.** Several snapshot threads can reach `die` at once, and `print` writes its text and its newline apart.

**Fix.** The line goes in one write.

**Cost.** None.

**Test.** `tests/samples/test_rolling_example.py`, `test_the_trainer_is_killed_twice_and_goes_on_here_and_then_from_the_archive`. It does not force the race.
