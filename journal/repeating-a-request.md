# Repeating a request

## The problem

Every timeout says that the request is safe to repeat. Models testing the clients from outside found seven ways in which it was not. Each verb remembered an
unanswered try in its own way: by path alone, by merging bodies, or not at all.

## The rule

`client/unanswered.py` has one table. An entry is a request's subject, its arguments as JSON, its id, and what it looked up, such as the epoch of a name. It is
made on any exit but the cluster's answer, and the next equal call takes it out and sends it. `finish`, `cancel`, `ack`, `start` and `fork` need none, since the
cluster knows their repeats by their contents.

None of the options below was timed. They were judged by the stories that they get wrong.

## A different request after an unanswered one

`set_weights(1)` has no answer, and the trainer goes on to `set_weights(2)`, and later back to 1.

| Option | What goes wrong |
| --- | --- |
| Keep ids by arguments, and nothing more | A late first try undoes 2. If it had acted at once, the later 1 passes for its repeat, and does nothing |
| Forget the entry at the next change | A late first try still undoes 2 |
| A field that names the ids to spend | Nothing, but three requests and their records must each learn it |
| Send the first again, and then the second | My first fix. It brought back a `served_as`, or another model's version, that a second client had changed since |
| **Send the second under the first's id, and then under its own** | Nothing known. A host's ids are kept by path, so a `drain` is still sent again before the `add` that undoes it |

A commit cannot be handled so, since whichever arrives first is final. One that differs is refused, with the code that the cluster would give had it got both.
Letting the repeat win was the earlier rule. Then the checkpoint depends on which arrives first, and the first's `without` may reach the shards under the second's metadata.

## Commands

Each command is a new client, so its table is a folder of files, named for a digest of the token. The cluster's id would be more exact, but a command may fail before it learns that.
Entries are written on failure and not before sending, or two `prepare` commands at once would share an attempt. A commit's is the exception: it is written first, and locked while its command lives.
They last an hour, or a `host drain` on the next day would pass for a repeat. A commit's names its epoch, and lasts longer than any roll.

Printing a roll's ids was the other option. The advised `checkpoint commit NAME` would still have dropped them.

A bare commit from another machine cannot be helped. If the first try never arrived, the cluster has seen a `prepare` and a commit with no metadata, which is the manual's first example.
A `prepare` could announce that metadata will follow, but a script does not know that when it prepares.

## One rule at the server

The run's record had four lists of ids, each with its own size and rules, and an `after::` form of id on top. Nineteen bugs came from them, and a copy that was 64 requests late still acted.
Now a request names the run's serial as its sender last read it, and acts only if nothing of its kind has been answered since (`core/cluster/answers.py`). The client's trick above, of spending an id, is gone.

| Option | Verdict |
| --- | --- |
| One counter for all requests | A `set_weights` in a pause would outdate the commit, which puts a round trip in the stall. Frequent ones could starve a load |
| A counter for each subject | It needs a floor for the subjects that it has forgotten, and gains only among concurrent requests of one kind |
| Require the number | Every `curl` in the manual would need a read first |
| **A serial for each of nine kinds, in a header** | Chosen. Every answer carries it, so the client never reads first, and the retry is in the transport alone |

Ids stay, in one list for each kind, since a repeat must learn that its first try acted. An attempt and a timeline still name the request that began them, which says whose they are.
A change with no `timeline` is for the first one, as a bare key is. That replaced a guess about which `finish` could only be an old trainer's.

## What the clients do

The Python client's repeat keeps the first try's id, and the attempt that a name stood for.

| After an unknown outcome of | The client |
| --- | --- |
| `commit` | fills in what a repeat leaves out. Other `metadata`, `snapshots` or `without` raise `RequestRejected` |
| `set_weights`, `set_engines`, or a host's change | drops it at the next change of that setting, after which a late copy cannot act |
| `prepare` or `open` | aborts that attempt if it is in the way of another |

In a shell, a repeated `restore` that names no timeline exits with 1, once, if the first took effect and the run has gone on since.
If a `checkpoint commit` never learned its epoch, the next is told to give its arguments again.
