# The baseline

Speed is compared with the tag `baseline`, commit `25dec0c18fafc32ff6fd02d719963239417b98b1`. In a checkout of each commit:

```sh
unset PYTHONDONTWRITEBYTECODE
bash -c 'source scripts/setup.sh; set_up_python; rollbook drill bench'
```

The figure to compare is `cpu_ms_per_call`. These are all the runs, in order, with no warm-up, on an otherwise idle
32-core AMD EPYC VM with Python 3.11.7.

| | `baseline` | `805354d` | `37758f9` |
| --- | --- | --- | --- |
| `cpu_ms_per_call`, median | **6.20** | 6.69 | 7.15 |
| `cpu_ms_per_call` | 6.41, 6.20, 6.09 | 6.14, 6.69, 6.84 | 7.18, 7.15, 6.86 |
| `worker_cpu_ms_per_call` | 4.07, 3.98, 3.92 | 3.91, 4.31, 4.38 | 4.69, 4.56, 4.38 |
| `keeper_cpu_ms_per_call` | 2.34, 2.22, 2.16 | 2.23, 2.38, 2.46 | 2.49, 2.58, 2.48 |
| `saturated_calls_per_s` | 1,335, 1,380, 1,386 | 1,389, 1,269, 1,223 | 1,178, 1,162, 1,248 |
| `added_latency_p50_ms` | 12.1, 12.6, 12.7 | 13.9, 15.5, 13.9 | 15.3, 17.3, 15.7 |
| `added_latency_p99_ms` | 43, 37, 44 | 37, 47, 42 | 39, 48, 37 |
| `stall_median_ms` | 71, 85, 116 | 59, 54, 55 | 59, 66, 69 |
| `stall_worst_ms` | 138, 133, 149 | 78, 69, 64 | 95, 108, 112 |

The first two columns alternated on one VM, with a full-size drill after each run of `805354d`. Their CPU ranges overlap,
so the 8% between their medians is not established. The later commit adds more latency at the median and stalls less, in
every run.

`37758f9` adds archives, limits and TLS. It ran on a second VM of the same kind, between full-size drills and not in turn
with the baseline, so some of its 15% may be the machine's. We have not profiled it.

The benchmark's settings are the same in all three, but the stub and the generator have changed since the tag. Their CPU
is not counted, though their delays are part of the added latency.

## After the work on speed

The two commits in turn, with no warm-up, on a fresh 32-core AMD EPYC VM that ran nothing else. Every run passed its checks.

| | `baseline` | `726b925` |
| --- | --- | --- |
| `cpu_ms_per_call`, median | 6.65 | **4.15** |
| `cpu_ms_per_call` | 6.86, 6.09, 6.65 | 4.73, 3.82, 4.15 |
| `worker_cpu_ms_per_call` | 4.34, 3.93, 4.26 | 3.07, 2.47, 2.71 |
| `keeper_cpu_ms_per_call` | 2.52, 2.15, 2.38 | 1.66, 1.35, 1.44 |
| `saturated_calls_per_s` | 1,241, 1,391, 1,293 | 1,599, 1,907, 1,834 |
| `added_latency_p50_ms` | 16.9, 14.3, 12.0 | 12.8, 13.4, 12.4 |
| `added_latency_p99_ms` | 46, 44, 33 | 39, 69, 31 |
| `stall_median_ms` | 134, 100, 100 | 51, 56, 51 |
| `stall_worst_ms` | 137, 130, 148 | 95, 103, 112 |

A call takes 38% less CPU, and the median stall has halved. The added latencies overlap, so no gain there is shown. They include the
stub's own lateness, which the tag's stub does not report. The whole command now takes 77 s, up from 57.

## After the work on overload

Run the same way. Every run passed its checks.

| | `baseline` | `4f53d6e` |
| --- | --- | --- |
| `cpu_ms_per_call`, median | 6.91 | **4.14** |
| `cpu_ms_per_call` | 7.10, 6.86, 6.91 | 4.14, 3.95, 4.17 |
| `worker_cpu_ms_per_call` | 4.51, 4.43, 4.46 | 2.95, 2.88, 2.97 |
| `keeper_cpu_ms_per_call` | 2.58, 2.43, 2.45 | 1.18, 1.06, 1.20 |
| `saturated_calls_per_s` | 1,173, 1,241, 1,231 | 1,623, 1,702, 1,603 |
| `added_latency_p50_ms` | 16.2, 17.0, 16.2 | 14.2, 14.0, 13.6 |
| `added_latency_p99_ms` | 54, 49, 51 | 34, 42, 48 |
| `stall_median_ms` | 78, 121, 106 | 47, 48, 43 |
| `stall_worst_ms` | 153, 152, 165 | 55, 102, 67 |

With this benchmark's 16 callers a worker, the ratio is about what it was: 0.60 against 0.62. The keepers are cheaper, and the workers a little dearer.
