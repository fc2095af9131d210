"""Summarizes a distribution."""

import math
from collections.abc import Iterable

from checker.record import Json


def compute_percentiles(values: Iterable[float]) -> Json:
    """Uses the nearest rank."""
    ordered = sorted(values)
    fractions = (
        {"min": 0, "p50": 0.5, "p90": 0.9, "p95": 0.95, "p99": 0.99, "max": 1} if ordered else {}
    )
    return {"count": len(ordered)} | {
        name: round(ordered[max(0, math.ceil(fraction * len(ordered)) - 1)], 3)
        for name, fraction in fractions.items()
    }
