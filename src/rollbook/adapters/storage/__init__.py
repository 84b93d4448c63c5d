"""A shard's files."""
