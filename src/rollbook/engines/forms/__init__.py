"""What is sent to an engine and pieced together from it. No I/O."""
