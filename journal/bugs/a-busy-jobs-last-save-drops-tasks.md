# A busy job's last save drops tasks

**Found by** an outside tester, a model. No release had it.

**How it showed.** With 100 async tasks, of which about 4 end each second, the last save took 11.6 s. A SIGKILL at 10 s left a folder with 4 or 5 tasks fewer than before the signal.

**Cause.** An agent that ends while a save waits for a notice is doubted, and the save is taken again. Every try had such agents, and the third left them out.

**Fix.** Before the third try, every agent that has met the notice goes back to its latest trusted snapshot, which is mostly the second try's. None can then be doubted.

**Test.** `tests/trainers/test_last_moments.py`, `test_a_save_has_every_task_though_one_ends_in_each_of_its_gaps`.
