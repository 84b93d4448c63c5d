"""State and rules. Nothing here awaits, reads a clock or touches the outside world."""
