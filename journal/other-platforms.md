# Kernels and releases of etcd that differ

## gVisor

Under runsc 20240729 a worker started, the doctor passed, and the first reply killed the worker: `TIOCOUTQ` fails there, and `tcpi_bytes_acked` stays 0.
A check of the length of `tcp_info` had since come to refuse runsc 20221219 and 20240729, but by luck, only in the worker, and with advice to upgrade Linux.

Naming gVisor would cover one stand-in for Linux, and refuse it even if it learnt to answer. So a host now sends one reply over loopback with the workers' own code, before
it starts anything, and the doctor does the same. Both releases of runsc are refused with the reason. The tests zero each figure in turn.

## etcd 3.6 and 3.7

etcd 3.7 has no `--experimental-*` flags, and rollbook passed one whenever there were certificates. A member now asks its program's version before each start.

No build of either release was to be had from Debian or conda-forge, so **neither was run**. Against the source at `v3.6.0` and `v3.7.1`, that flag was the only one of ours
that is missing. The JSON gateway has the same routes, the same field names and the same words for a full quota. The changelog gives 3.6.9 as the fix for stale reads.
