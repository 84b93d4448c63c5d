"""Running agents for a trainer. The modules `trl`, `verl` and `slime` fit this to those trainers."""

from rollbook.trainers.episode import Agent, AgentFailed, Episode, Outcome, Result
from rollbook.trainers.groups import Group
from rollbook.trainers.in_sandbox import Exited, InSandbox
from rollbook.trainers.runner import Runner
from rollbook.trainers.sandboxes import Sandboxes, SandboxLost

__all__ = [
    "Agent",
    "AgentFailed",
    "Episode",
    "Exited",
    "Group",
    "InSandbox",
    "Outcome",
    "Result",
    "Runner",
    "SandboxLost",
    "Sandboxes",
]
