"""Accepting connections and reading requests."""
