"""The APIs that agents speak. Start at `dialect.py`."""
