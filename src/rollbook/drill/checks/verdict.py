from collections import Counter
from dataclasses import dataclass, field

EXAMPLES_PER_KIND = 5
EXCUSES_PER_KIND = 500


@dataclass
class Verdict:
    promise: str
    needs: str
    """The count that must be above zero for the run to have tested this promise at all."""
    counts: Counter[str] = field(default_factory=Counter)
    violations: Counter[str] = field(default_factory=Counter)
    examples: list[str] = field(default_factory=list)
    excused: list[str] = field(default_factory=list)
    """The evidence for each call that would be a violation but for lost packets, or for its row's word."""
    unjudged: Counter[str] = field(default_factory=Counter)
    """How many cases the record cannot show to be right or wrong, by reason."""

    @property
    def outcome(self) -> str:
        if self.violations:
            return "broken"
        return "held" if self.counts[self.needs] else "untested"

    def count(self, what: str, amount: int = 1) -> None:
        self.counts[what] += amount

    def pass_over(self, why: str, amount: int = 1) -> None:
        self.unjudged[why] += amount

    def excuse(self, what: str, evidence: str) -> None:
        self.count(what)
        if self.counts[what] <= EXCUSES_PER_KIND:
            self.excused.append(f"{what}: {evidence}")

    def violate(self, kind: str, evidence: str) -> None:
        self.violations[kind] += 1
        if self.violations[kind] <= EXAMPLES_PER_KIND:
            self.examples.append(f"{kind}: {evidence}")
