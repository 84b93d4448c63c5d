"""The routes that the trainer and the operator call. Start at `routes.py`."""
