# A native module for the byte passes

**A request that a worker has not seen is read in under half the time, and the whole call takes 15 to 17% less of a worker's CPU at 128 KB.
With a bookmark that fits it gains 2 to 4%, and at 4 KB nothing that we could measure.**

Reading the request was 30% of a worker's CPU under random routing. The history was scanned for its end, decoded to `str`, walked to count its
values, and encoded back to UTF-8 to be hashed. Responses and Messages were also encoded again for the engine.

All figures are from a 32-core AMD EPYC VM with a load of 30 to 70, on Python 3.11. Its speed moved by half within a minute, so compare along a row only.

## The design

`native/scan.c` parses the one long list of a body in a single pass, and counts its values and depth as it goes. Python names the keys under which a long
string stays a `Text`, which is its UTF-8 and its JSON. The first is hashed, and the second goes to the engine. The module also turns token ids from
decimal to binary and back. It knows no role, field or limit.

| Choice | Why |
| --- | --- |
| The canonical form stays in Python | It is the rule that parent links rest on, and it is written once for all dialects. That costs some µs a message |
| Hashing stays in `hashlib` and `blake3` | They already use each processor's instructions. Ours would need three versions |
| The scanner refuses whatever is unusual | Lone surrogates, repeated keys, errors and anything over a limit go to the general reader, so the messages have one source |
| `Text` is a class, not `bytes` | msgspec writes `bytes` as base64. One that strayed into an attachment would have changed a fingerprint without a sign |
| `Text` copies its JSON | With a view, an open assistant turn would keep the whole body alive, outside the worker's budget |
| The build always uses `ziglang` | There is one compiler and no detection. It is a large download, once, and compiling takes 2 s |
| Python's functions are declared in `native/python.h` | A machine with no compiler seldom has Python's headers. They are in the stable ABI, and a test checks them against the real header |
| SSE2, or a multiplication on other processors | Every x86-64 has it, so nothing is chosen at run time |

## Each change

Reading the request, in µs of CPU, from `benchmarks/wire.py`. Medians and ranges of three runs, with the three trees running at once. The floor is the
hash that cannot be avoided: SHA-256 of an unseen history, and BLAKE3 of a bookmarked one.

| | Before | The scanner for chat (`674c465`) | With the other dialects, and less Python a turn (`e5b6093`) | Floor |
| --- | --- | --- | --- | --- |
| 4 KB, bookmark | 113 (76 to 130) | 101 (95 to 117) | 84 (66 to 98) | 8 |
| 4 KB, unseen | 172 (128 to 203) | 161 (151 to 183) | 124 (95 to 144) | 7 |
| 128 KB, bookmark | 187 (169 to 201) | 160 (156 to 179) | 131 (121 to 142) | 32 |
| 128 KB, unseen | 1,172 (978 to 1,181) | 674 (439 to 709) | 521 (402 to 577) | 99 |
| 128 KB, unseen, ASCII | 911 (595 to 911) | 672 (661 to 696) | 536 (402 to 580) | 100 |
| 250 KB, bookmark | 247 (227 to 317) | 238 (197 to 269) | 207 (183 to 248) | 61 |
| 250 KB, unseen | 1,592 (1,583 to 2,047) | 1,003 (671 to 1,017) | 718 (640 to 889) | 211 |
| 250 KB, unseen, ASCII | 1,501 (1,428 to 1,603) | 955 (682 to 987) | 686 (611 to 795) | 206 |
| 250 KB, unseen, with `\u` escapes | 2,129 (1,555 to 2,170) | 665 (650 to 1,036) | 790 (614 to 817) | 209 |
| Messages, 250 KB, bookmark | 1,842 (1,243 to 1,878) | | 849 (754 to 863) | 75 |
| Messages, 250 KB, unseen | 2,348 (1,774 to 2,402) | | 1,388 (1,246 to 1,487) | 246 |
| Responses, 250 KB, bookmark | 1,775 (1,199 to 1,848) | | 876 (765 to 942) | 73 |
| Messages, 4 KB, bookmark | 210 (204 to 223) | | 240 (220 to 246) | 9 |

The code that reads an answer is the same in the first and third trees. Its time in the third was up to a quarter lower in the chat rows, and up to a quarter
higher in the others, which shows the noise. Pinned to one CPU, less Python a turn gained 5 to 15% of an unseen chat request by itself, and nothing sure with a bookmark.
Packing the row of a 250 KB unseen call went from 448 (422 to 549) to 361 (319 to 442).

A whole call, in ms of a worker's CPU, from three runs of `benchmarks/worker.py`. The two trees differed only in these changes, and shared one CPU.

| | Before | After |
| --- | --- | --- |
| Chat, 128 KB | 2.67, 2.63, 2.37 | 2.61, 2.55, 2.27 |
| The same, unseen | 3.72, 3.68, 3.50 | 3.16, 3.04, 2.96 |
| Responses | 3.84, 3.65, 3.46 | 3.20, 3.22, 2.91 |
| Messages | 3.78, 3.64, 3.49 | 3.20, 3.07, 3.06 |
| 4 KB | 1.72, 1.60, 1.70 | 1.68, 1.66, 1.71 |
| Longest hold-up by a first call of 4 MB | 121, 91, 92 | 60, 77, 76 |

**Bookmarks stay.** At 250 KB they still take reading from 718 µs to 207, since no scanner can spare the SHA-256. A call that finds none pays about 50 µs to leave one.

## What is left

For one call of 287 KB and 35 messages, whose answer was 677 KB. These are the quickest of many tries, before the last change.

| Stage | µs | Of which |
| --- | --- | --- |
| The request, unseen | 759 | SHA-256 192, scanning 129, BLAKE3 44, turns in Python 262, the rest 132 |
| The answer | 197 | Logprobs 100, nearly all in msgspec, and cutting out the ids 67 |
| The row | 234 | BLAKE3 of the ids 113, zstd 51, floats 17 |

An unseen history is copied four times: unescaped into a scratch buffer, from there into a `Text`, as JSON into the same `Text`, and into the engine's request.
A bookmarked one is copied once. A plain copy of that body takes 4 µs while it is in the cache, so we did not go on to remove them. The answer's ids are copied once.
We estimated 20 to 50 µs each for reading logprobs and for cutting out the ids in C, and left both, to keep the module small.

## How it was checked

- 132,000 generated requests in three dialects gave the same fingerprints, marks, bases, stored requests and requests to the engine as 0.2.0. Of the 6,668 that
  were refused, 122 had another message: the position of a byte that is not UTF-8 is now its position in the body, where it had been counted from `messages`.
- libFuzzer ran 3.5 million inputs against the plain reference under ASan and UBSan, and found nothing. The tests caught each of nine planted errors in bounds, UTF-8 and freeing.
- It was installed with no compiler on `PATH` from a directory, a git URL, the sdist and the wheel, across Python 3.11, 3.12 and 3.13. An aarch64 build agreed with the reference under QEMU.
- Bodies of 60 MB take about as long as before, or half as long if they have an emoji. One of nothing but escapes peaks at 227 MB in place of 168. A body with too many values
  is scanned before it is refused, which took 133 ms in place of 72.

## Wrong guesses

- We expected the scanner to bring a request near its floor. It left the Python for each message as the largest part.
- The first version parsed all of a prompt's ids in one call, which holds the GIL for as long as that takes. It does so in pieces again.
- The first test for leaks failed on Python 3.13, where the reference's own allocations drift. It now runs the module alone, with a tighter limit.

## The logprobs' column

An answer has about 100 bytes of JSON for each generated token, of which a row needs one number. msgspec took 115 µs to check 300 such entries and decode that number. `column` (`314c924`) checks them in C and returns only
the numbers' text, which msgspec then decodes. We expected to save 80 µs.

Old and new `read_generation` ran in turn in one process, three times, on a busy machine. These are medians in µs:

| Answer | Before | After |
| --- | --- | --- |
| 64 tokens | 37, 36, 35 | 34, 33, 32 |
| 300 tokens, after 32,000 prompt ids | 143, 143, 142 | 127, 127, 126 |
| The same, with five `top_logprobs` for each token | 1,020, 1,004, 1,112 | 370, 357, 403 |

That is under 1% of a usual call, which would not pay for 115 lines of C. It stays for the last row, where the old code had to parse the whole answer.
