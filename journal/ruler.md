# A ruler for the cost of a call

A call's CPU once rose by 37% and no test noticed. A timed test cannot see that on a shared machine, so CI counts instructions with valgrind.
Counting Python calls would not do: over half of that rise was searches inside `re`.

| Millions of instructions a call | Chat | Tools and pins | Token-in |
| --- | --- | --- | --- |
| `1b8c8a4` | 17.31 | 20.39 | not run |
| `d749afc`, with marks and echoes | 17.52 | 20.67 | 48.72 |
| The run that set the budget, a few commits earlier | 17.52 | 20.70 | 48.74 |
| `d749afc` on Python 3.13, in place of 3.11 | 16.80 | 19.92 | 42.49 |

Side by side, a chat call on `1b8c8a4` took 9.26 ms at a real rate and 6.26 saturated. With marks and echoes it took 9.47 and 6.52. That is one run each, on five busy cores.

## Keeping it out of the call path

The prototype replaced each thread pool with work done in line, and needed a hook in the product for native threads. Now the threads are real. Another process owns the clock,
and moves it only when `/proc` shows every thread asleep. That process also plays the agents and the model, so they are not counted. We lost the count of synced writes.

## A budget for any machine

| Unit | |
| --- | --- |
| Instructions | They moved by 4% to 13% between two builds of Python. |
| An older commit, built beside this one | Probably the most exact, but CI would need the history and a second environment. Not built. |
| **A fixed piece of Python** | We expected it to cancel the build's speed. It moved by -2% to +8%, which is little better. |

So the limit is 5% over the budget on the build that wrote it, and 15% on any other. Only one kind of CPU was tried.

## What went wrong

- Valgrind counts each byte of a `rep movsb`, which made copying 12% of a chat call. With glibc told not to use it, the call went from 19.6 million to 17.5.
- On Python 3.13, asyncio kept a socket's writer ready for ever, and the virtual clock stood still. The ruler now joins the pieces of `writelines`, and has a time limit.
- Tracing token-in mode's bytecodes took over a minute, in the tokenizer's thread. By default only valgrind runs that kind.

## What fixes have cost

The fixes after `9df90515` raised the budget, in yardsticks, from 1.243 to 1.317 for chat, from 1.309 to 1.395 with tools, and from 1.839 to 1.881 in token-in mode.
They were measured together. Most of chat's share is probably the search for special tokens in text, which token-in mode lacks. Each reply's sketch and two system calls are in all three.
