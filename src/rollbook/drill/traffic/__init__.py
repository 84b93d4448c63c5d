"""The load generator: agents that call the cluster over raw sockets, spread over several processes."""
