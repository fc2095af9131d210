import pytest

from mutation.catalog import REPOSITORY, load_mutations


@pytest.mark.parametrize("mutation", load_mutations(), ids=lambda mutation: mutation.name)
def test_each_edit_still_applies_to_the_source(mutation):
    for edit in mutation.edits:
        source = (REPOSITORY / edit.file).read_text()
        assert edit.apply_to(source) != source


def test_each_expected_test_exists():
    items = [item for mutation in load_mutations() for item in mutation.expectations if item.test]
    for item in items:
        path, _, name = item.test.partition("::")
        assert f"def {name.partition('[')[0]}" in (REPOSITORY / "tests" / path).read_text()
