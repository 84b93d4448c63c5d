# Bugs found with races, rude clients and proxies

## In the product

### A frozen client lost its held reply

- **Symptom.** A client that was silent during the snapshot, and back before the commit, had its connection closed. Its
  call was missing from the checkpoint. Found by reading the code, and then shown by the test.
- **Cause.** The worker checked for the client when the generation ended, pause or no pause, and gave up after 1.3 s of
  silence. A reply that was ready before the freeze was safe, which is the only case that had been tried.
- **Fix.** With the gate closed, a silent client's reply is held. The check at the reopening decides.
- **Reproduce.** `pytest tests/races -k ready_while_its_client_is_frozen`

### Clients that never read starved checkpoints

- **Symptom.** With 2% of calls never read, 16 of 19 checkpoints were refused as `in_doubt`, with no commit in the last
  30 s. Nothing had failed.
- **Cause.** A full receive buffer was treated as silence, although the end of the reply had never been sent.
- **Fix.** Such a call is cut off: see [what-tcp-shows.md](what-tcp-shows.md). The scenario now allows no refusal. Two
  older tests expected the doubt. One now expects the cut, and the other uses a client that really vanishes.
- **Reproduce.** `rollbook drill run never-read-large`

### HAProxy made delivered replies look cut off

- **Symptom.** Behind our first HAProxy configuration, a checkpoint lacked a reply that an agent had taken. After a
  restore, that agent's next call linked to an equal reply instead. The drill showed only 3 such rows in 2,600, because a
  quote repairs the rest.
- **Cause.** When a client hangs up, HAProxy may reset its connection to the worker. On a reused connection, the reset
  overtakes the kernel's delayed acknowledgement. Our first guess was its purge of idle connections, but 3,000 calls from
  clients that kept their connections lost none. With a third of them hanging up on getting the reply, 126 were cut off.
- **Fix.** `option http-server-close`, since a new connection acknowledges at once: none of 3,000. nginx lost none.
  This is a cure for HAProxy only. Any client that reads and then resets a used connection can still cause it.
- **Reproduce.** Remove that option from the example, and run `pytest tests/races -k hangs_up_on_taking`.

## In the drill

| Symptom | Cause | Fix |
| --- | --- | --- |
| `never-read` reported replies that arrived during pauses, each at the instant its client left. | The kernel merges the worker's FIN into unread data, and overwrites its timestamp. | Time such a reply by when its last data came. |
| A vanished client counted as waiting for 16 s, and could have passed 30 s. | Its socket lingers, and can see no answer. | Its wait ends when it vanishes. |
| A call queued through two pauses would have passed. | The 30 s check takes off every later pause. | `waited through two pauses`. |
| `commit-vs-restore` reported lost and altered replies. | The checks assumed that agents stop before the ledger is read. | The ledger is read in the pause. A reply that comes after that is judged by the checkpoint, if there is one. |
| `never-read-large` reported ready calls as missing. | It first used 40,000-token replies, which cost the stub 0.1 s each and overloaded it, so they were not ready. No reply got stuck. | 3,000 tokens and a small receive buffer. That version found the starvation above. |
