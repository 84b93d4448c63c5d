# Nothing is saved until the next step after a resume from another directory

**Found by** a model testing the trainers' adapters from outside.

**How it showed.** A job that was killed after twenty periods had lost all its calls since the resume. A folder that was a link did the same.

**Cause.** Only a folder of the job's own directory became the target of timed saves.

**Fix.** A link in that directory counts as its own if this job wrote its file. Any other folder gets a stand-in there, named for its path, step and checkpoint.

A second tester broke the first fix. It took every link for its own, and so overwrote another job's file.

**Test.** `tests/trainers/test_resumes.py`, `test_timed_saves_go_on_after_a_resume_from_elsewhere`.
