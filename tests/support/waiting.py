import time

PATIENCE_S = 60
"""Only ever used up by a failing test, so it is generous enough for a small, busy machine."""


def until(condition, what, patience_s=PATIENCE_S):
    """Polls until `condition()` is true, and returns its value. `what` may be a function, for a late look."""
    deadline = time.monotonic() + patience_s
    while not (value := condition()):
        assert time.monotonic() < deadline, f"Gave up waiting for {what() if callable(what) else what}"
        time.sleep(0.02)
    return value
