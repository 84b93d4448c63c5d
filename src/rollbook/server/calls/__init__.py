"""The routes that agents call. Start at `model_api.py`."""
