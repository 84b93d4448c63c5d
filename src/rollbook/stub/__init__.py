"""A stand-in for a model server, with deterministic tokens and tunable latency."""
