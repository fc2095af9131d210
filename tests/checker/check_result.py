"""The result of one check."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Literal

from checker.grace import Grace, Graces

Status = Literal["passed", "failed", "undecided", "not_exercised"]


@dataclass
class CheckResult:
    case_count: int = 0
    undecided_count: int = 0
    """Cases that the record can neither confirm nor refute."""
    violations: list[str] = field(default_factory=list)
    grace_counts: Counter[Grace] = field(default_factory=Counter)
    """The cases that passed only because of each grace period."""

    def require(self, condition: object, violation: str) -> None:
        self.case_count += 1
        if not condition:
            self.violations.append(violation)

    def require_with_grace(
        self, graces: Graces, predicate: Callable[[Graces], object], violation: str
    ) -> None:
        """`predicate` gets the granted grace periods. A minimal sufficient set is counted."""
        needed = () if predicate(()) else graces
        if needed and not predicate(needed):
            self.require(False, violation)
            return
        for grace in needed:
            if predicate(others := tuple(item for item in needed if item != grace)):
                needed = others
        self.case_count += 1
        self.grace_counts.update(needed)

    @property
    def status(self) -> Status:
        if self.violations:
            return "failed"
        if self.undecided_count:
            return "undecided"
        return "passed" if self.case_count else "not_exercised"
