"""Small definitions that the cluster and its clients must agree on. They do no I/O."""
