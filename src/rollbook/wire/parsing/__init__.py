"""Reading JSON within limits."""
