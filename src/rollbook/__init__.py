"""A checkpoint-consistent admission gate and ledger for model calls."""
