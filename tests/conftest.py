import ctypes
import os
from pathlib import Path

import pytest

CLONE_NEWNET = 0x40000000


@pytest.fixture
def network_namespace():
    """Moves the test's thread, and all that it starts, into an empty network namespace."""
    libc = ctypes.CDLL(None, use_errno=True)
    with Path("/proc/thread-self/ns/net").open() as original:
        if libc.unshare(CLONE_NEWNET) != 0:
            pytest.skip(f"cannot create a network namespace: {os.strerror(ctypes.get_errno())}")
        yield
        assert libc.setns(original.fileno(), CLONE_NEWNET) == 0
