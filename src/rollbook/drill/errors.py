class DrillError(Exception):
    """The drill could not go on. The message says why, for a user."""
