from collections import Counter
from dataclasses import dataclass, field

EXAMPLES_PER_KIND = 5
EXCUSES_PER_KIND = 500
LEAST_JUDGED = 0.9
"""The share of each rule's cases, away from faults, that a run must be able to judge."""


@dataclass
class Verdict:
    promise: str
    needs: str
    """The count that must be above zero for the run to have tested this promise at all."""
    counts: Counter[str] = field(default_factory=Counter)
    violations: Counter[str] = field(default_factory=Counter)
    examples: list[str] = field(default_factory=list)
    excused: list[str] = field(default_factory=list)
    """The evidence for each call that would be a violation but for lost packets."""
    unjudged: Counter[str] = field(default_factory=Counter)
    """How many cases the record cannot show to be right or wrong, by reason."""
    cases: Counter[str] = field(default_factory=Counter)
    """For each rule that can leave a case unjudged, how many it met, less those set aside or near a fault."""
    missed: Counter[str] = field(default_factory=Counter)
    """How many of those it left unjudged."""

    @property
    def outcome(self) -> str:
        if self.violations:
            return "broken"
        return "untested" if self.gaps else "held"

    @property
    def gaps(self) -> list[str]:
        """Why the run has not tested this promise, if it has not."""
        return [f"The run had no {self.needs}."] * (not self.counts[self.needs]) + [
            f"Away from faults, it judged only {cases - self.missed[rule]:,} of {cases:,} {rule}."
            for rule, cases in self.cases.items()
            if cases - self.missed[rule] < LEAST_JUDGED * cases
        ]

    def count(self, what: str, amount: int = 1) -> None:
        self.counts[what] += amount

    def meet(self, rule: str, amount: int = 1) -> None:
        """Count cases of a rule, before they are judged or passed over."""
        self.cases[rule] += amount

    def set_aside(self, rule: str, what: str) -> None:
        """For a case that the rule met, and in which it allows either outcome. It counts on neither side."""
        self.count(what)
        self.cases[rule] -= 1

    def pass_over(self, rule: str, why: str, *, near_a_fault: bool) -> None:
        self.unjudged[why] += 1
        if near_a_fault:
            self.cases[rule] -= 1
        else:
            self.missed[rule] += 1

    def pass_over_for_a_fault(self, why: str) -> None:
        """For a rule that judges every other case."""
        self.unjudged[why] += 1

    def excuse(self, what: str, evidence: str) -> None:
        self.count(what)
        if self.counts[what] <= EXCUSES_PER_KIND:
            self.excused.append(f"{what}: {evidence}")

    def violate(self, kind: str, evidence: str) -> None:
        self.violations[kind] += 1
        if self.violations[kind] <= EXAMPLES_PER_KIND:
            self.examples.append(f"{kind}: {evidence}")
