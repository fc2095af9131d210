"""A released field, enumerator, method or error keeps its number and its type."""

from harness.programs import REPOSITORY
from harness.wire_schema import list_wire_definitions


def test_released_definitions_are_unchanged():
    released = set((REPOSITORY / "tests/fixtures/0.2.0-wire.txt").read_text().splitlines())
    assert released
    assert released - set(list_wire_definitions()) == set()
