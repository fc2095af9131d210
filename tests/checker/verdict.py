"""The result of one check."""

from dataclasses import dataclass, field
from typing import Literal

Status = Literal["passed", "failed", "undecided", "not_exercised"]


@dataclass
class Verdict:
    case_count: int = 0
    undecided_count: int = 0
    """Cases that were unsatisfied at the last sample before their deadline, and never after it."""
    violations: list[str] = field(default_factory=list)

    def require(self, condition: object, violation: str) -> None:
        self.case_count += 1
        if not condition:
            self.violations.append(violation)

    @property
    def status(self) -> Status:
        if self.violations:
            return "failed"
        if self.undecided_count:
            return "undecided"
        return "passed" if self.case_count else "not_exercised"
