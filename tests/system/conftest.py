import shutil

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from harness.devnet import Client, run_devnet
from harness.node_process import prepare_extra_node
from harness.pages import Pages
from harness.upload_queue import DaemonApi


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


@pytest.fixture
def open_pages(browser):
    """Returns a function that opens the pages of an empty home at a phone's width."""
    clients = []
    size = {"width": 360, "height": 740, "deviceScaleFactor": 1, "mobile": False}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", size)

    def open_home(home):
        clients.append(Client(home))
        url = clients[-1].run_command("ui", "--no-browser")["url"]
        browser.get(url)
        return Pages(browser, clients[-1], DaemonApi(url))

    yield open_home
    errors = [item for item in browser.get_log("browser") if item["source"] != "network"]
    browser.get("about:blank")
    for client in clients:
        client.run_command("daemon", "stop")
    assert errors == []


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
