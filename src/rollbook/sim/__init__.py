"""A deterministic simulator: the real protocol, on made-up networks, disks and clients, from a seed."""
