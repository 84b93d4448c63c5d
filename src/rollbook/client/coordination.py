"""Which worker a client asks to take its checkpoints.

The one that took the last has its connections, and has been looking ahead for the next. On a large cluster
any other takes several times as long, so checkpoints leave a worker far less readily than other requests do.
"""

_BEHIND_IN_A_ROW = 6
"""The answers of three checkpoints."""


class Coordination:
    """Workers go by their places in the client's list."""

    def __init__(self) -> None:
        self.worker = 0
        self._times_behind = 0
        self._prompt: int | None = None
        """The last to answer any request without saying that it was behind, unless it has said so since."""

    def hear(self, worker: int, *, behind: bool) -> None:
        if not behind:
            self._prompt = worker
        elif self._prompt == worker:
            self._prompt = None

    def note_step(self, worker: int, *, behind: bool) -> None:
        """That worker has answered a step of a checkpoint. It is another if the usual one did not."""
        self._times_behind = behind * (1 + self._times_behind * (worker == self.worker))
        self.worker = worker
        if self._times_behind >= _BEHIND_IN_A_ROW and self._prompt is not None:
            self.worker, self._times_behind = self._prompt, 0
