# A drain, or a crowd of idle connections, cuts off an answer that is being read

**Found by** a model reading the code, and from one `IncompleteListing` in a drain. Both were then shown on a real cluster.

**How it showed.** A SIGTERM ended a list after 37 of 601 rows. With 700 idle connections and 2,048 descriptors, a checkpoint with 16 MiB of metadata ended after 2.8 MB.

**Cause.** A drain waited only for calls. And an answer was written after its handler had returned, when its connection counted as idle.

**Fix.** Lists and answers of over 16 KiB stay in their handlers until the kernel has them. A drain waits for those to a GET, and refuses new ones once nothing else is left.

**Cost.** A slow reader keeps a worker draining for up to `drain_s`, and its list still breaks off then.

**Test.** `tests/limits/test_drain.py`, the two that begin `test_an_answer_that_is_being_read`.
