"""The grace periods: every delay that a promise, as it is worded, does not allow."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Grace:
    name: str
    bound_s: float

    def get_length_s(self, granted: "Graces") -> float:
        return self.bound_s if self in granted else 0


Graces = tuple[Grace, ...]

CATCH_UP = Grace("catch_up", 120)
"""A node that has become healthy need not be active yet."""
PROPAGATION = Grace("propagation", 15)
"""A node that has become active need not be in every view yet."""
DETECTION = Grace("detection", 60)
"""A signer that has become unreachable still counts, and a disk that was full still deletes."""
REVOCATION = Grace("revocation", 180)
"""A signer that has been revoked still counts."""
HANDOFF = Grace("handoff", 180)
"""A chunk whose only live signers are unreachable need not be readable yet."""
OVERLOAD = Grace("overload", 30)
"""An upload may still be refused after an overload."""
STATUS = Grace("status", 60)
"""A node that does not answer a status request still counts as active."""

ALL_GRACES = (CATCH_UP, PROPAGATION, DETECTION, REVOCATION, HANDOFF, OVERLOAD, STATUS)
