"""What the shard works out about a client from its requests."""
