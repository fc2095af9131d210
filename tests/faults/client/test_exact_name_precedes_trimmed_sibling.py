"""A name that ends in white space has precedence over its trimmed sibling."""

import subprocess
from urllib.parse import quote
from urllib.request import ProxyHandler, build_opener

from harness.connectors import run_gateway
from harness.devnet import run_devnet
from harness.fault_test import assert_no_bug

NAMES = ("Icon", "Icon\r", "clip")
# By pasted path.
EXPECTED_NAMES = {"Icon": "Icon", "Icon\r": "Icon\r", "Icon\r\r": "Icon\r", "clip\r": "clip"}


def test_exact_name_precedes_trimmed_sibling(stack, directory):
    devnet = stack.enter_context(run_devnet(directory / "network", 5))
    gateway = stack.enter_context(run_gateway(devnet, directory / "gateway.log"))
    (card := directory / "card").mkdir()
    for name in NAMES:
        (card / name).write_bytes(name.encode())
    link = devnet.client.run_command("put", card)["link"]
    for prefix in (link, f"http://{gateway.address}/{link}"):
        for path, expected in EXPECTED_NAMES.items():
            text = f"{prefix}/{path}"
            content = subprocess.check_output(devnet.client.build_command("cat", text), timeout=60)
            url = f"http://{gateway.address}/?link={quote(text, safe='')}"
            with build_opener(ProxyHandler({})).open(url, timeout=60) as response:
                contents = [content, response.read()]
            assert_no_bug(contents != [expected.encode()] * 2, f"{path!r}: {contents}")
