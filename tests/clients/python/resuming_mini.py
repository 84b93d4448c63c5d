"""mini-swe-agent, going on from the history that it saves after each step. It has no option for that."""

import json

from minisweagent.agents.interactive import InteractiveAgent


class Agent(InteractiveAgent):
    def step(self):
        if len(self.messages) == 2 and self.config.output_path.exists():
            self.messages = json.loads(self.config.output_path.read_text())["messages"]
        return super().step()
