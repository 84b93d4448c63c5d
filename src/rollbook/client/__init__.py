"""The trainer's client."""
