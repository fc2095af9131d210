"""A pytest plugin that skips the client tests that cannot run under Wine, each with its reason."""

import tomllib
from fnmatch import fnmatchcase
from pathlib import Path

import pytest


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    for skip in tomllib.loads(Path(__file__).with_suffix(".toml").read_text())["skip"]:
        for item in items:
            if any(fnmatchcase(item.nodeid, f"*{name}*") for name in skip["tests"]):
                item.add_marker(pytest.mark.skip(reason=skip["reason"]))
