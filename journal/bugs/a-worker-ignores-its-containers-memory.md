# A worker ignores its container's memory limit

**Found by** a model reading the manual. It was not shown in a container: the test gives the worker the files that the kernel would.

**How it showed.** Four workers in a container of 4 GiB would each accept 2 GiB of requests, so the kernel would kill one before any was refused.

**Cause.** The default buffer heeded only `ulimit`.

**Fix.** A worker reads the least memory limit of its cgroup and those above it, in either version. The host's workers share a quarter of it as their buffers.

**Cost.** In a small container, `worker_busy` comes sooner.

**Test.** `tests/front/test_limits.py`, `test_four_workers_buffers_fit_their_container`.
