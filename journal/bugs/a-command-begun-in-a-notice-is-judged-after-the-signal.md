# A command that began in a notice is judged after the signal

**Found by** an outside tester, a model.

**How it showed.** A job with a handler got SIGTERM, and its sandboxes got it 7 s later. The rewound tasks' commands exited at that signal, and were trained on with a reward of 0.

**Cause.** Only an agent that began before a notice was doubted.

**Fix.** During a notice, a command that exits is not judged if `rollbook exec` has noted a SIGTERM in its sandbox. It counts as lost.

**Test.** `tests/trainers/test_last_moments.py`, `test_a_command_that_began_in_the_notice_is_not_judged_once_the_signal_reaches_it`.
