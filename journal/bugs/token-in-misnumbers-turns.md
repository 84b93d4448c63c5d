# Token-in mode joins a numbered turn with the wrong number

**Found by** a model listing known bugs.

**How it showed.** Under a template that prints `loop.index`, every new turn had the number 3.

**Cause.** New turns were rendered behind a stand-in history of one exchange.

**Fix.** A probe at the start finds a template that writes a turn otherwise further into a history. That one gets the whole history before the marker,
and so does a server that renders the new turns itself.

**Cost.** Such a template renders the whole history as text for each call, and such a server tokenises it, as in chat mode.

**Test.** `tests/engines/test_formats.py` and `test_chat_defaults.py`, the tests with `numbers_its_turns`.
