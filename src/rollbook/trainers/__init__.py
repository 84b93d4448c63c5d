"""Running agents for a trainer. The modules `trl`, `verl` and `slime` fit this to those trainers."""

from rollbook.trainers.episode import Agent, AgentFailed, Episode, Outcome, Result
from rollbook.trainers.runner import Runner

__all__ = ["Agent", "AgentFailed", "Episode", "Outcome", "Result", "Runner"]
