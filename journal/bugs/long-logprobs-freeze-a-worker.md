# A long reply with `top_logprobs` gets its worker fenced

**Found by** a model testing limits from outside.

**How it showed.** One streamed Responses call of 40,000 tokens with 20 logprobs each took 5 s of CPU in one turn of the loop. It got 503, and a checkpoint was
refused. Eight chat calls of 16,000 tokens refused one too.

**Cause.** Rendering parsed the whole list and wrote it out again, five times for Responses, and again at each keep-alive. Replays, adoption, samples and
histories parsed it too. The scheduler let four replies into a turn whatever their size.

**Fix.** `wire/long_logprobs.py` sets a long list aside, the rest is read or rendered with a stand-in, and the pieces are joined when they are sent. Large rows
are packed off the loop. Answers over 4 MiB are read one at a time, each followed by a rest as long as it took. A reply that goes on after an abort still has
its pieces' lists parsed.
Eight such Responses streams of one rollout are 2.4 GB, and got the others `worker_busy`. So a rollout now counts for at most half of the buffer against small requests.

**Cost.** A worker that one rollout has overfilled may take half a buffer more.

**Test.** `tests/front/test_long_logprobs.py`, and `test_one_rollouts_huge_replies_leave_room_for_the_others_ordinary_requests` in `tests/front/test_limits.py`.
