import shutil

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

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


@pytest.fixture(scope="module")
def browser():
    options = webdriver.ChromeOptions()
    # The sandbox cannot run as root, and the browser resolves no host but the loopback address.
    for argument in ("--headless", "--no-sandbox", "--no-proxy-server", "--window-size=1280,900"):
        options.add_argument(argument)
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*")
    with webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options) as driver:
        yield driver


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
