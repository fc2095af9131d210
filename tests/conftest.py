import ctypes
import os
from pathlib import Path

import pytest

from harness.fault_test import BrokenPromiseError
from harness.namespaces import CLONE_NEWNET


def pytest_collection_modifyitems(items):
    """A `known_bug` may fail by its verdict alone, and may pass, since some bugs need chance."""
    for item in items:
        for marker in item.iter_markers("known_bug"):
            reason = marker.args[0] if marker.args else "known bug"
            item.add_marker(pytest.mark.xfail(reason=reason, raises=BrokenPromiseError))


@pytest.fixture
def network_namespace():
    """Moves the test's thread, and all that it starts, into an empty network namespace."""
    libc = ctypes.CDLL(None, use_errno=True)
    with Path("/proc/thread-self/ns/net").open() as original:
        if libc.unshare(CLONE_NEWNET) != 0:
            pytest.skip(f"cannot create a network namespace: {os.strerror(ctypes.get_errno())}")
        yield
        assert libc.setns(original.fileno(), CLONE_NEWNET) == 0
