"""The control store's records, and every change that can be made to them."""
