"""Regression: behind a proxy with fewer tunnels than nodes, `verify` undercounts copies.

In the control, the proxy allows 1,000 tunnels instead of 10. Needs tinyproxy.
"""

import pytest

from harness.connectors import run_server
from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file
from harness.programs import wait_until

NODE_COUNT = 16
PROXY_OPTIONS = ("--proxy", "http://127.0.0.1:8888", "--retry-for", 20)


@pytest.mark.slow
def test_verify_counts_all_copies_under_tunnel_limit(directory):
    config_path = directory / "tinyproxy.conf"
    config_path.write_text(
        f"Port 8888\nListen 127.0.0.1\nMaxClients {1000 if IS_CONTROL else 10}\n"
    )
    clip = write_random_file(directory / "a.mov", 10 * MIB, 1)
    with (
        run_server(["tinyproxy", "-d", "-c", config_path], directory / "proxy.log"),
        run_devnet(directory / "network", NODE_COUNT) as devnet,
    ):
        client = devnet.client
        wait_until(
            lambda: all(node["peer_count"] == NODE_COUNT - 1 for node in devnet.list_nodes()),
            60,
            "every peer table is complete",
        )
        link = client.run_command("put", clip, "--verify")["link"]
        verify = client.try_command("verify", link, *PROXY_OPTIONS).output
    assert_no_bug(
        verify.get("result") in ("under_replicated", "damaged"),
        f"verify of an intact upload reports {verify.get('result')} "
        f"with min_copy_count {verify.get('min_copy_count')}",
    )
