# A memory image gets the 410 of its dead original

**Found by** a model testing restores from outside, with agents that were stopped and whose packets were dropped.

**How it showed.** A sandbox died in a call, with no reset. The trainer restored or rewound, and resumed its image. The SDK raised a final 410, 8 times of 8.

**Cause.** The worker wrote that on the dead connection, and its kernel repeats it for 16 minutes. The image has the same connection.

**Fix.** Such a 410 is written only once the client has answered a probe since. After 3 s of silence the worker closes, so whoever has the connection retries, and its key or URL decides. So it does for a cancel's 410, which a later restore may undo, and for that of a count of tokens. An image that runs again within 3 s of its original's last packet cannot be told from it.

**Cost.** An open call's 410 comes up to 1.1 s later, after a cancel, a rewind, or a restore if its URL names no timeline.

**What failed.** Waiting 1.5 s, which is one probe. With 3% of packets lost, a model testing that had 17 of 150 living agents miss their 410.

**Test.** `test_a_memory_image_does_not_get_the_410_of_its_dead_original` in `tests/cluster/test_paused_sandboxes.py`.
