"""The book, and what it is made of. Start at `book.py`."""
