# One restart ends all of a worker's saving for ten minutes

**Found by** a model testing the engines and dialects from outside.

**How it showed.** Another rollout's long reply had no saves, and no metric or log said so.

**Cause.** One switch for the worker guarded against a server that loses every reply that is broken.

**Fix.** A reply that a break has cost gets no other. A server gets none after three such losses in a row, and each reply that then goes unsaved is counted.

**Test.** `tests/engines/test_side_requests.py`, `test_saving_stops_at_a_server_only_after_several_losses_in_a_row_and_that_is_counted`.
