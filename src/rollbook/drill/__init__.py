"""A load generator that records what clients saw, and a checker of that record."""
