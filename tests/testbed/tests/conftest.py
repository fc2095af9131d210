import os
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[3]


@pytest.fixture
def tools():
    return Path(os.environ.get("TESTBED_TOOLS", REPOSITORY / "build/release/testbed"))
