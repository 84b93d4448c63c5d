"""Timed runs whose agents are spread over many machines, and whose merged record is checked afterwards."""
