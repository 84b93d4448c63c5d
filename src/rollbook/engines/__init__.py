"""Talking to vLLM and SGLang. Start at `upstream.py`."""
