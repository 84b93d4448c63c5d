# A graceful restart kills unmodified agents that a crash would not

**Found by** a model testing the clients from outside.

**How it showed.** With `dns_name`, 16 of 24 agents died of 503 `worker_stopping` when one host was drained. A host that was cut off did the same.

**Cause.** An SDK goes on to its name's next address only when it cannot connect, so all its retries came to the same worker.

**Fix.** When a worker refuses a call for its own state, and the call came by that name, it closes the connection and stops listening for 3 s.

**Cost.** Meanwhile that port's `/healthz` and control requests are refused too. Callers that use addresses or a proxy never cause this. An agent
spends one retry.

**Failed attempts.** A redirect would lose the `Authorization` header. Closing the port for the whole drain would make HAProxy end the open calls, and
would hide the reason when every host is cut off. Neither was built.

**Test.** `tests/network/test_lost_hosts.py`, the two on a host that is drained and one that is cut off.
