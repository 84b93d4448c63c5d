"""Sockets, to clients and between processes."""
