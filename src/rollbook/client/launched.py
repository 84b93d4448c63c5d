"""The rollouts to which a client has pointed an agent.

The ledger hears of a rollout only at its first call or its `start`. Until then, only this tells its id from a
mistyped one.
"""

from collections import OrderedDict
from collections.abc import Iterable

KEPT = 2**18
"""More than the largest cluster has alive, and the ledger has long known of the older ones."""


class Launched:
    def __init__(self) -> None:
        self._rollouts: OrderedDict[str, None] = OrderedDict()

    def __reduce__(self) -> tuple[type["Launched"], tuple[()]]:
        return Launched, ()  # A client may be pickled with every task, and must stay small.

    def add(self, rollout: str) -> None:
        self._rollouts[rollout] = None
        if len(self._rollouts) > KEPT:
            self._rollouts.popitem(last=False)

    def others(self, rollouts: Iterable[str]) -> list[str]:
        return [rollout for rollout in rollouts if rollout not in self._rollouts]
