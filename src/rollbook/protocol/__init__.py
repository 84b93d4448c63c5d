"""Coroutines that drive the core through the interfaces in `ports`, for real or in the simulator."""
