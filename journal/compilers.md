# Compilers, and other builds of Python

**The problem.** The interpreter has [over half of a call's CPU](least-of-a-call.md#where-the-time-is), and that CPU sets a plain pause's wave and a restore. We had guessed that compiled rules could halve it.

**The choice.** No compiler. The deployment examples use an optimised Python 3.13, which saves more and changes no code.

## The numbers

An outside tester, a model, measured these at `2024f252`, with `benchmarks/beside.py saturated` and `rate --tls`. Three or four clusters shared six cores of a busy machine, and two copies of one build differed by up to 2%.
Each is CPU a call, over that of Python 3.11.7 built without a profile, in the same run. That took 4.6 to 6.4 ms when saturated, and 8.2 to 10.4 at 30 to 40 calls a second for each worker.

| | Runs | Saturated | At that rate |
| --- | --- | --- | --- |
| mypyc, on the 107 modules that have 91% of a call's bytecodes | 10, and 7 | 0.87 to 0.93 | 0.96 to 0.99 |
| Cython, ignoring the types | 3 | 1.33 to 1.36 | 1.21 to 1.23 |
| conda-forge's 3.11 | 3 | 0.93 to 0.95 | 0.94 to 0.95 |
| conda-forge's 3.13 | 7 | 0.87 to 0.95 | 0.91 to 0.94 |
| conda-forge's 3.14 | 3 | 0.93 to 0.99 | 0.96 to 0.97 |
| mypyc on 3.13, over 3.13 alone | 4 | 0.97 to 1.01 | 1.00 to 1.04 |

So most of 3.13's gain is its build, and a Python that was built with a profile already gains little.
Under mypyc the interpreter's loop fell from 23% of a profile to 4%, but the compiled code took 11%, and the rest of libpython rose from 35 to 39%.

## What mypyc would cost

- **Silent wrong answers.** `-Infinity` became `null` in requests and rows, so two histories got one fingerprint. `cached_property` stopped caching, and about a hundred generator expressions became lists.
- **Errors at run time.** A mapping pattern with `as` bound nothing, and one inexact annotation hung `/healthz` with nothing in the log.
- **Weaker tests.** Compiled callers ignore a patched function, so 83 of the simulator's 149 bugs could not be planted.
- **A build** of two minutes and 14 MB, with a wheel for each version of Python.
