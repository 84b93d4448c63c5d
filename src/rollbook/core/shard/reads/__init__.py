"""Questions about the book."""
