"""Churn and its faults, while a cluster grows from one host to three, and shrinks to one again."""

import time

from tests.independent.churn import Churn
from tests.independent.early import Early


class Growth(Early, Churn):
    kinds = tuple(kind for kind in Early.kinds if "disk" not in kind)  # One host has one copy.
    grows = True

    def plan(self, seconds, wanted):
        return super().plan(seconds, wanted or "kill|freeze|restart")

    def copy_disk(self, host):
        """No old one comes back."""

    def begin_change(self):
        cluster = self.cluster
        self.grows = {1: True, 3: False}.get(len(cluster.hosts), self.grows)
        if self.grows:
            self.usual = len(cluster.hosts)
            super().begin_change()
            return
        host = self.random.choice(cluster.hosts)
        self.change = {"verb": "drain", "host": host["name"], "began": time.time()}
        self.host_command("drain", host["name"], "--no-wait", "--fewer-copies")
        cluster.draining = host["workers"]
        self.record["changes"].append(self.change)
