# Refused requests stay in a worker's memory

**Found by** a model testing limits from outside.

**How it showed.** One agent sent prompts of 40 MiB, one at a time, and the model server refused each. Under a cap of 2 GiB the worker died after 61 to 70 of them.

**Cause.** An error's traceback has the frames that hold the body, and those lead back to the error. Only the cycle collector frees that, and it counts objects and not bytes.

**Fix.** An error loses its traceback once it is answered. For errors that never get that far, a collection follows each 64 MiB of large calls that failed. The same run now peaks at 272 MiB.

**What failed.** A model testing this from outside dropped 1,000 large calls at once. Some 17 collections then ran in a row, and the worker was fenced. Now one is planned at a time, and a rest ten times as long follows it.

**Cost.** Those collections, which calls under 1 MiB never cause.

**Test.** `tests/limits/test_crowds.py`, `test_refused_calls_leave_no_bodies_behind`, and `tests/limits/test_bulk.py`.
