"""One rollout on a shard's leader, with no log."""

from hashlib import sha256

from rollbook.core import commands
from rollbook.core.call import TAKEN, Incarnation, Stamp
from rollbook.core.lineage import Fingerprint, HistoryDigest, step
from rollbook.core.request import CallRequest
from rollbook.core.shard.rules import Decision
from rollbook.core.shard.state.book import Book


def history_digest(text):
    return HistoryDigest(sha256(text.encode()).digest(), b"", b"")


class Shard:
    def __init__(self):
        self.book = Book()

    @property
    def calls(self):
        return self.book.branch("r").calls

    def ask(self, command):
        return Decision(self.book, 0).answer(command, Incarnation("h0/w0", 2))

    def arrive(self, attempt, request, *, quote=None, **marks):
        steps = step("tools", bytes(4)) + (step("assistant", history_digest(quote).chain) if quote else b"")
        steps += step("user", history_digest(request).chain)
        fingerprint = Fingerprint(request.encode(), history_digest(quote) if quote else None, steps)
        return self.ask(commands.Arrive(attempt, CallRequest("r", fingerprint, **marks), 1))

    def deliver(self, attempt, request, **options):
        assert isinstance(self.arrive(attempt, request, **options), commands.Generate)
        draft = commands.Draft(history_digest(f"reply to {request}"), b"", b"row")
        self.ask(commands.Record("r", attempt, draft, Stamp(self.book.summary.open_epoch)))
        self.ask(commands.Settle("r", attempt, TAKEN, "taken"))
