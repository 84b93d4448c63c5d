"""Checkpoints outside the cluster: an archive's files, and saving, loading and pruning them."""
