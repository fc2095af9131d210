"""Regression: a proxy name that does not resolve ends a command at once, despite --retry-for or
NO_PROXY.

The name resolves only 3 s after `put` starts. In the control, it resolves from the start.
Needs microsocks.
"""

import os
import subprocess
import time

from harness.connectors import run_server
from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file

PROXY_URL = "socks5h://proxy.test:1080"
HOSTS_WITH_PROXY = "127.0.0.1 localhost proxy.test\n"


def test_proxy_lookup_is_retried(directory):
    hosts_path = directory / "hosts"
    hosts_path.write_text(HOSTS_WITH_PROXY if IS_CONTROL else "127.0.0.1 localhost\n")
    subprocess.run(["mount", "--bind", hosts_path, "/etc/hosts"], check=True)
    clip = write_random_file(directory / "a.mov", 5000, 1)
    with (
        run_devnet(directory / "network", 3, group_size=3, standby_count=0) as devnet,
        run_server(["microsocks", "-i", "127.0.0.1", "-p", "1080"], directory / "proxy.log"),
    ):
        client = devnet.client
        environment = os.environ | {"ALL_PROXY": PROXY_URL, "NO_PROXY": "*"}
        bypass_status = subprocess.call(client.build_command("wallet", "balance"), env=environment)
        process = client.start_command("put", clip, "--proxy", PROXY_URL, "--retry-for", "1m")
        time.sleep(3)
        hosts_path.write_text(HOSTS_WITH_PROXY)
        process.communicate(timeout=120)
    assert_no_bug(
        bypass_status != 0 or process.returncode != 0,
        f"exit status {bypass_status} with NO_PROXY=*, and {process.returncode} with --retry-for "
        f"1m",
    )
