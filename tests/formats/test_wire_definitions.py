"""A released field, enumerator, method or error keeps its number and its type."""

import pytest

from harness.programs import REPOSITORY
from harness.wire_schema import list_wire_definitions


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0", "0.4.0"])
def test_released_definitions_are_unchanged(release):
    released = set((REPOSITORY / f"tests/fixtures/{release}-wire.txt").read_text().splitlines())
    assert released
    assert released - set(list_wire_definitions()) == set()
