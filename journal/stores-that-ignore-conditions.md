# Stores that ignore conditions

## The problem

Some S3 servers and gateways drop a header that they do not know, and answer as if its condition had been met. Behind a gateway that dropped `If-None-Match`, two clusters saved one name at once. Both were told that it was saved, and one was lost.
Where `If-Match` on a delete is dropped, a suspended prune could delete a later checkpoint of the same name. So it could in a directory whose disk had no room for the folder that stands in for that condition. The manual only warned of both.

## `If-None-Match`: probe, and refuse

Before its first save to a bucket, a process writes a small file twice, the second time only if it is absent. If that succeeds, saves fail with 424. It costs three requests, once. Reading stays possible, so that such an archive can be moved.
Reading the manifest back after the write was no cure: the other cluster's put can arrive after that.

## `If-Match`: probe, and announce

| Option | Against |
| --- | --- |
| Refuse to prune such a bucket | Such an archive could only grow. It does nothing for a full disk, which is when a prune is needed |
| Never reuse a name that has a prune's note | Trainers that take turns between two names would stop, on every store |
| Announce the deletion with an empty file (chosen) | A prune that is killed in that instant leaves the file, and that one name cannot be saved until somebody deletes it |

The prune announces, and then looks at the manifest. A save writes its manifest, and then looks for an announcement. So one sees the other.
The save's error is not `name_taken`, on which the background saves give up. They try again, and go on with later checkpoints meanwhile.
