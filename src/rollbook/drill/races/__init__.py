"""Scenarios in which nothing breaks, but requests race, clients misbehave, or a proxy stands between.

Importing this package registers them.
"""

from rollbook.drill.races import clients, trainers

__all__ = ["clients", "trainers"]
