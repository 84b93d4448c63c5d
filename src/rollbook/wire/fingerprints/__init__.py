"""What a request's history hashes to."""
