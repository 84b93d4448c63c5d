"""A rolling checkpoint, driven through HTTP."""

from tests.support.scene import Checkpoint


class Roll(Checkpoint):
    """It takes this test's agents. Whatever else is live on the shared cluster goes in `without`."""

    def __init__(self, scene, **body):
        super().__init__(scene, scene.checkpoint().name)
        self.opened = self.post("open", **body).ok()
        self.tokens = {}

    def post(self, action, **body):
        return self.cluster.post(f"{self.path}/{action}", **body)

    def hold(self, *agents, **body):
        found = self.post("hold", rollouts=[agent.rollout for agent in agents], **body).ok()["rollouts"]
        self.tokens |= {each["rollout"]: each["token"] for each in found if each["token"]}
        return [each["state"] for each in found]

    def release(self, *agents, ok=True):
        rollouts = [
            {"rollout": each.rollout, "token": self.tokens[each.rollout], "ok": ok} for each in agents
        ]
        return [each["state"] for each in self.post("release", rollouts=rollouts).ok()["rollouts"]]

    def uncut(self):
        return {row["rollout"]: row["held"] for row in self.cluster.get(f"{self.path}/uncut").rows()}

    def commit(self, without=(), **body):
        others = self.uncut().keys() - self.scene.rollouts
        return self.post("commit", without=[*others, *(agent.rollout for agent in without)], **body)
