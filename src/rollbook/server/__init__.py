"""The worker and keeper processes, and the HTTP API."""
