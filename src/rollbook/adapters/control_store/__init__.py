"""etcd and SQLite. Start at `control.py`."""
