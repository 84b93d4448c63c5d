"""The trainer's and the operator's requests, run by whichever process got them. Start at `coordinator.py`."""
