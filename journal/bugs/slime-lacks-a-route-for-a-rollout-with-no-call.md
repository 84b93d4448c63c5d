# slime lacks a route for a rollout with no call

**Found by** an outside tester, a model.

**How it showed.** By reading slime at `624b824`, whose routing replay needs every sample's experts.

**Cause.** The adapter left them for slime to fill in, which only later commits do.

**Fix.** Its one untrained token gets the first experts of each layer.

**Cost.** None.

**Test.** `tests/trainers/test_slime.py`, `test_a_rollout_with_no_call_has_a_route_that_slime_accepts`.
