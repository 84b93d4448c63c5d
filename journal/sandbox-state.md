# What a snapshot keeps, and what a driver refuses

Testers restored sandboxes that were not what had been saved: deleted files were back, volumes were empty, and a machine's image was another. The tasks went on, and were trained on.
The rule is now that a driver keeps all of a sandbox's state, or refuses it.

## A container's layer

| Option | Why or why not |
| --- | --- |
| Copy the tree, as before | It drops the attributes that the directory cannot store |
| Refuse such a directory | The first patch. It rules out NFS, the usual way to resume elsewhere |
| Copy the layer's file system | Exact, but it needs a flush in the pause, and reads 8 GiB of holes where the directory cannot skip them (argued) |
| Pack it with tar | Chosen |

For 75 MiB in 1,946 files, on two busy cores, medians of three in seconds:

| | Saving | Syncing | Restoring |
| --- | --- | --- | --- |
| A copy | 0.31 | 2.44 | A copy again |
| tar | 0.32 | 0.06 | 0.45 |

The snapshot no longer shares blocks on a file system that can. Its format is version 2, and a folder of version 1 is still restored.
tar leaves sockets out, so they are listed beside it. A path of over 4,000 bytes fails the snapshot, where it could otherwise fail the restore.

CRIU's `link-remap` saves a semaphore, but its links on the disk are gone by the time it returns. So its hook packs the layer.

## A full disk

Reserving each layer would take 8 GiB a sandbox. A sync reports a failure only once, perhaps to the agent. ext4's own counts stay, so they are read after each snapshot and read.
A virtual machine can wait instead, since QEMU keeps the write and tries it again.

## Volumes

Keeping them needs a second copy within the commit's pause, and a bind mount is shared by every fork. So they are refused. A job with a writable mount in `options` must drop it.

## A machine's image

A fixed id for the file system would not show that two builds have the same layout. A copy in the driver's directory costs the image's size. A hard link costs nothing until the folder is built again, and across file systems the snapshot is refused.

## A command's output

It is a plain file, which `echo >/dev/stderr` empties. That stays open, since each cure was worse. The first and last were tried.

| Option | Against |
| --- | --- |
| An append-only file | `echo >/dev/stderr` fails with "Operation not permitted", and its text is lost |
| A socket | The command's `open` fails too |
| Point `/dev/stderr` elsewhere | It must follow the command's own redirections |
| A terminal | Programs add colours, pagers and prompts |
| A named pipe that `cat` drains | [Ordinary programs lost their last output](bugs/a-pipe-loses-a-commands-last-output.md), and were judged without it |

A judge mostly reads the end of the output, which the file keeps and the pipe lost.

## The files that an engine mounts

Docker and podman mount `/etc/hosts` and `/etc/resolv.conf`, so no commit has them.

| Option | Against |
| --- | --- |
| `--no-hosts` and `--dns=none` | Only podman has them |
| Give the edits as `--add-host` and `--dns` | They cannot spell a removal |
| Pause, copy and commit | A trainer that is killed meanwhile leaves the sandbox paused |
| Copy them into the layer with `exec`, commit, and compare | [It runs within the sandbox's limits](bugs/a-docker-snapshot-needs-room-in-its-sandbox.md) |
| The same from outside, with `cp` (chosen) | Six more commands in each snapshot |

Under podman on two cores, an idle container's snapshot took 0.31 s with no copy, 0.61 s with `exec` and 0.83 s with `cp`, as medians of three.

A restore merges three versions, so the new container has its own address and the agent's edits. A sandbox that 0.4.0 started keeps its old first command, and so loses its edits as before.
