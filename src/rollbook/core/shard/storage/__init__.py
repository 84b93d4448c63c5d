"""Evicting, saving, loading and repairing rollouts."""
