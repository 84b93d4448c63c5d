# Tokens get only a bound if a question goes unanswered at a change of weights

**Found by** the outside check, as seed 70911 of `long`, on a slowed host.

**How it showed.** A stream's last five tokens had no version, and the trainer's new one as their `since`.

**Cause.** That run's server names no weights, and the version changed once. The code then has one way to that label: the tokens were dated from a question which got no answer within a second, and which was asked after the worker had heard of the change.
[An earlier fix](one-unanswered-question-costs-tokens-their-version.md) forgot such a question only if nothing at all had changed around it, the trainer's version included. But the question is about the server's own name alone.
We reproduced the label with that order of events, and not by running the seed again.

**Fix.** An unanswered question gets the next answer, if that equals the last one or is "no name". Only a restart takes a name away, and that ends the stream.
A server that had no route for the question when the stream began is not asked again during it, which also saves two requests at each save.
A bound remains where it is the true answer: the server names its weights, and may have changed them while it was silent.

**Test.** `tests/engines/test_stream_labels.py`, and `test_a_stream_keeps_it_though_a_server_with_no_such_route_stops_answering` in `tests/engines/test_server_versions.py`.
