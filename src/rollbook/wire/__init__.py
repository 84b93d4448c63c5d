"""What model requests and replies look like: dialects, the canonical form and stored rows. No I/O."""
