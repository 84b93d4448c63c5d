"""The real sockets, files and stores behind `protocol.ports`."""
