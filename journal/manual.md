# Running the manual

**Decision:** a page is a session. Its fenced blocks run in order, as written, and only what this machine lacks is swapped for a stand-in.

## The problem

The docs had grown to 24 pages and 32,000 words, with two tables of exit codes, settings in four places and figures in a dozen. Tests ran
the README's example and the clients' recipes, and nothing else.

## Options

These were argued, not built.

| Option | For | Against |
| --- | --- | --- |
| Sybil, or another doctest collector | A library finds the blocks | Finding them is the small part, and markdown-it does it. Servers that keep running, shell state and ports remain ours |
| Examples in files, copied into the pages | They are ordinary programs | A build step, and fragments read worse |
| A network namespace for each page | Port 8400 and the other machines' names could stay as written | It needs user namespaces, which containers and some distributions forbid |
| Replacing ports and names in the text (chosen) | Runs anywhere, beside other tests | The test must know each placeholder, so it refuses a URL that it did not replace |

## A newcomer's trial

A model that had not seen the project installed `cb9cef9d` from a git URL into a new environment, in 55 s on one core. It then ran the README's job and the quick start as written,
and killed each with SIGKILL: the first 2.5 s after its start, and the second 1.5 s after its save. Both went on when they were run again, and each of the quick start's samples had its six calls.
`status`, `rollout list` and `export` worked. It did not run `scripts/demo` or open the status page.

It then explained a call and a checkpoint in ten lines each from the source, and only afterwards read the protocol and architecture pages.

| Subject | Read | Right | Wrong or missed |
| --- | --- | --- | --- |
| A call | `protocol/workers/attempt.py` and its `TABLE`, and the first docstring of a dozen modules | All five steps in order, the held reply, and the two disks before the first byte | It put the stamp in the outcome, though the permission carries it. It missed that a permission lasts 2 s |
| A checkpoint | `protocol/control/coordinator.py`, and the picture in `core/worker/gate.py` | Both phases, the votes after the release, and the deciding compare-and-set | It had the seals follow the votes, though they run side by side |

| Where it stumbled | Outcome |
| --- | --- |
| The architecture page gave the run's record version 8, and the source 9 | Corrected |
| Both examples print whole arrays of tokens, which fill the screen and hide the line that says what was resumed | Left: the tokens are the result |
| `core/shard/fates.py` speaks of "the stamp that each move gives", and `Stamp` is explained elsewhere | Left. The protocol page defines it |
