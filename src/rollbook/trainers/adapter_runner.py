"""A runner, with what only the adapters need of it."""

from uuid import uuid4

from rollbook.trainers.claim import job_of
from rollbook.trainers.runner import Runner


class AdapterRunner(Runner):
    def visit(self) -> None:
        """Claim the cluster for an evaluation outside training, which sets its own servers and weights.

        A claim in the name of the directory's job would get in beside a process that is training there.
        This one has a name of its own, so whichever comes second is refused while the other answers.
        """
        job = job_of(self._job.prefix)
        if self._claim.name == job:
            self._claim.give_up()
            self._claim.name = f"{job}-evaluation-{uuid4().hex[:8]}"
        self.take_over()
        self._claim.take(follows=job).result()  # So that the job can resume if this process is killed.

    def end_visit(self) -> None:
        """Give up an evaluation's claim, if there is one. The next change is made as the directory's job."""
        if self._claim.name != (job := job_of(self._job.prefix)):
            self._claim.give_up()
            self._claim.name = job

    def leave_for_sigterm(self) -> None:
        """Make the last save and give up the cluster, for a signal to another of the job's processes."""
        self._on_sigterm().result()
        self._claim.give_up()
