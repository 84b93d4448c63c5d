"""What a worker runs to serve calls. Start at `attempt.py`."""
