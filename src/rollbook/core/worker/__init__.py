"""What a worker decides or works out by itself."""
