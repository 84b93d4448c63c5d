"""Connections to the model servers, and the choice among them."""
