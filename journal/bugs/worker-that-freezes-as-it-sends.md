# A worker that freezes just before a send delivers its reply in a later pause

**Found by** a model reading the manual's assumptions, and then shown on real processes.

**How it showed.** A debugger stopped a worker as it entered `send`. It was fenced, a checkpoint was prepared, and the worker was let go. Its client got the whole reply in the pause.

**Cause.** The worker looked at the clock and then sent. The window also took in joining and encrypting the reply, and each gap between a reply's last pieces.

**Fix.** The socket is corked while the kernel is given a reply, so the last segment stays back, and the clock is read *after* each piece. A piece that was given late is
taken back by a reset. One that was given in time leaves within 0.2 s even if the worker then freezes. A reply's last byte is always a segment of its own, so
no late reply is whole. The lease is passed down as a moment and no longer as a duration. In the same run the client now gets a reset.

**Cost.** Two more system calls for each send. On a loaded machine, writing 2 KB over loopback took 77 to 132 µs, where it took 47 to 57. A reply that only just fits the first
flight waits a turn of the loop for its last byte. A late piece's full segments still leave, so a client may see the start of a long reply before the reset.

**What failed.** The cork parts the last two small segments, which used to leave together. With an MTU of 1,500, 33 of 600 clients that read a reply of two packets and reset were then
not seen to acknowledge it, against 1 before. Such a reply now ends in two small segments and not three. Over eight sizes and both MTUs, that leaves 4 of 2,400, against 6 before.
`MSG_MORE` alone does not do, since any acknowledgement flushes it (argued). A kernel timer that kills the worker would be exact, but makes such a stall a crash (argued).

**Test.** `tests/front/test_client_socket.py`, `test_a_worker_that_freezes_after_any_look_at_the_clock_sends_nothing_late`, and `test_a_client_that_reads_each_piece_as_it_comes_has_acknowledged`.
