# A short reply of ids is not found behind another thread's calls

**Found by** a model checking a record of clients' requests.

**How it showed.** A loop of ids kept a window, its replies had at most 12 ids, and a sub-agent made 16 calls between two of its steps. After a restore its unread reply was trained on.

**Cause.** A few ids could be anything's, so they were looked for only among the latest 16 calls.

**Fix.** If no reply is found otherwise, an older one counts where it follows the turn that it answered, or is whole behind the id that ends a prompt.

**Cost.** A second search of such a prompt, within the same 128 MiB.

**What failed.** Letting the older replies compete with the latest ones changed many quotes in long loops whose replies recur, and dropped a read reply in 3 more of 2,000 stories.

**Test.** `tests/core/test_changed_histories.py`, `test_a_short_reply_of_ids_is_found_after_many_calls_of_another_thread`.
