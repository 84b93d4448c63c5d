"""Checks of a deployment before a run. They contact only what its configuration or the user names."""
