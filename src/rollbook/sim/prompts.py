"""What an agent asks next, and which signs of its earlier replies that request carries."""

from msgspec.structs import replace

from rollbook.sim.history import Exchange, Prompt
from rollbook.sim.models import id_prefix
from rollbook.sim.world import World, digest

_KEPT_TURNS = 3


class Prompter:
    def __init__(self, world: World) -> None:
        self._world = world

    def name(self, prefix: str) -> str:
        self._world.history.names += 1
        return f"{prefix}{self._world.history.names}"

    def _key(self) -> bytes | None:
        return self.name("k").encode() if self._world.tends("keys", 0.5) else None

    def first_prompt(self, rollout: str | None = None) -> Prompt:
        return Prompt(
            rollout or self.name(id_prefix(self._world)), digest(self.name("task").encode()), self._key()
        )

    def again(self, prompt: Prompt) -> Prompt:
        """Another draw."""
        return prompt._replace(key=self._key())

    def rerun(self, prompt: Prompt) -> Prompt:
        """The same history, with another result of the last tool."""
        return prompt._replace(digest=digest(prompt.digest, self.name("run").encode()), key=self._key())

    def after_a_part(self, cut: Exchange) -> Prompt:
        """It has run the first tool call of a reply whose end never came."""
        prompt = self.rerun(cut.prompt)
        return prompt._replace(part=cut.call) if self._world.history.calls[cut.call].acts else prompt

    def next_prompt(self, exchange: Exchange) -> Prompt:
        """It goes on from this reply."""
        world, call, asked = self._world, exchange.call, exchange.prompt
        made, exchange.used_at = world.history.calls[call], min(exchange.used_at, world.now)
        quote, parent = replace(made.history_digest, whole=(), telling=False), call
        marks, echoes = asked.marks + (call,) * made.acts, (*asked.echoes, call)
        if world.tends("opaque", 0.3):  # Each step is a fresh prompt, in the harness's own words.
            parent, marks, echoes = "", (), ()
        elif world.tends("edits", 0.15):  # Of the reply's text.
            parent, echoes = "", asked.echoes
        elif world.tends("windows", 0.5):
            parent = ""
        if not parent:
            quote = replace(quote, chain=digest(quote.chain, b"changed %d" % echoes.count(call)))
        elif world.tends("rewritten_ids", 0.3):
            quote, marks = replace(quote, ids=b"rewritten"), ()
        return Prompt(
            asked.rollout,
            digest(quote.chain, *(each.encode() for each in marks[-1:])),
            self._key(),
            quote,
            parent or None,
            marks[-_KEPT_TURNS:],
            echoes[-_KEPT_TURNS:],
            call if world.tends("names_parents", 0.6) else None,
        )
