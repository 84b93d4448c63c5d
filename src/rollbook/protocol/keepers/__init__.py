"""What a keeper runs: logs, replication, takeovers and upkeep. Start at `keeper.py`."""
