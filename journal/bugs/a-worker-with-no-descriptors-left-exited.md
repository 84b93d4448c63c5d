# A worker with no descriptors left exited

**Found by** an outside tester, a model.

**How it showed.** Under a limit of 4,096 open files, 2,400 rollouts called one worker. It exited, and the checkpoint was refused.

**Cause.** Nothing tied the limit on open requests to the descriptors. The watch on memory opened a file twice a second, and any error there ends the process.

**Fix.** A worker takes only as many requests as it has descriptors for, and refuses the rest with `worker_busy`. The watch keeps its file open.

**Test.** `front/test_descriptors.py`.
