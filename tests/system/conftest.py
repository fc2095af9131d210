import shutil

import pytest

from harness.devnet import run_devnet
from harness.node_process import prepare_extra_node


@pytest.fixture(scope="module")
def devnet(tmp_path_factory):
    """Ten nodes for one test file. A test that injects faults starts a network of its own."""
    directory = tmp_path_factory.mktemp("devnet")
    with run_devnet(directory, 10) as network:
        yield network
    shutil.rmtree(directory)


@pytest.fixture
def client(devnet, tmp_path):
    """A new funded client of `devnet`."""
    return devnet.create_client(tmp_path / "home")


@pytest.fixture(autouse=True)
def remove_large_files(tmp_path):
    """Frees the disk after each test. Logs stay for diagnosis."""
    yield
    for path in tmp_path.rglob("*"):
        if path.suffix != ".log" and not path.is_symlink() and path.is_file():
            path.unlink()


@pytest.fixture
def node(devnet, tmp_path):
    """A further node for `devnet`, not yet started."""
    with prepare_extra_node(devnet, tmp_path) as process:
        yield process
