# Changing the model servers

Trainers such as verl start their own servers on new ports at each launch. The list was only in the configuration file, so each launch meant restarting every host.

The list now lives in the run's record, like the weight version. A change is one compare-and-set, and is answered once every worker in the roster has it.
With one worker on a busy machine, a request took 21 ms for one server and 87 ms for 1,024 (`python -m tests.agent.measure`).

## The file or the record

| Option | Why not |
| --- | --- |
| The record always wins | `rollbook up --upstream NEW` on a used directory would be ignored without a word, and calls would go to another model |
| The file wins at each start | A worker that crashed would come back with dead ports |
| Remember each host's file | It needs a write for each host, and a rolling edit would undo a later request once for each |

So the record keeps a digest of the file's list. A worker that starts with another list takes the file's as the later change, and clears the record. It ignores only the
record that it found at its start, so a later request still reaches it. These options were weighed and not built.

## A removed server

Its generations finish. But the one worker that watches the servers knows only the listed ones, and a generation has no time limit, so a removed server that froze would
have kept its calls for ever. Each worker therefore examines a removed server itself while it has calls there, and moves them after two failures. A server that
refuses connections is left alone, since that is how one looks while it finishes its work.
