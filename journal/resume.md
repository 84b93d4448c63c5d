# Resuming a job

**The problem.** Successive clusters on one archive lost checkpoints in five ways, each shown by a directed run, and none with an error:

- The guide's loop looked only in the cluster. On a new one it started from nothing, and its empty checkpoint became the archive's newest.
- A cluster that came back with empty disks served the old agents.
- A name that the archive had could be committed and never saved, so the next job loaded its namesake.
- `status` said that all was well while every save failed.
- A clean stop did not wait for the last save.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who picks the checkpoint? | The cluster, with the restore's compare-and-set. If a checkpoint comes or goes meanwhile, it picks again | The client, which races with the dead job's last commit |
| What is an empty start? | A restore of a frozen timeline that nothing is ever loaded into. The shards needed no change, and it fences the dead job | Timeline 1 at epoch 0, which the shards would read as a load under way, with that timeline's live rollouts |
| How much is loaded first? | All of it, so damage shows before the restore, and the trainer finds every unread ending | Live rollouts first. `load` and `restore` still offer that |
| When is an archive empty? | When every host says so | One host's word, since a bare mount point looks empty |
| How does a cluster know that it is new? | Its record is created with every host `unchecked`. Each looks once, and the first commit or restore ends the question | A look at each start, which would stop a working cluster once another saved beside it |
| What if a new cluster cannot read its archive? | It serves nothing, and says why | Serving, which is the same fault whenever a mount comes late |
| Where is a failed save noted? | In the run's record, once for each checkpoint, so every worker's `status` agrees | Each error. They name random files, so the record would change every 5 s |
| Who waits for saves at a stop? | Every worker, since a save needs a second host and all shards | Only the one that saves |
| Do the adapters call `resume`? | Only with `fresh`. Their trainer's folder names the checkpoint that matches its weights, and they load that one | The newest, which may be of later weights |

The check for a taken name is one `stat` or HEAD before the gate closes, and `wait_saved` begins after it has reopened. So neither is in a pause.
No rejected option was built, and nothing was timed.

## What is left

- `wait_saved` saves beside the background save, so the two can read the same rows at once. Files are named by their content, so that costs only time.
- "Later" compares the clocks of two clusters.
- A host that lacks the mount can open a new cluster for the moment until another host has looked.
