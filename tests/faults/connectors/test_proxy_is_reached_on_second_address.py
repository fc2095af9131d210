"""A proxy listens on only the second address of its name. In the control, the name has no other."""

import subprocess

from harness.connectors import run_server
from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug


def test_proxy_is_reached_on_second_address(directory):
    addresses = ["127.0.0.3"] if IS_CONTROL else ["127.0.0.1", "127.0.0.3"]
    (directory / "hosts").write_text("".join(f"{address} proxy.test\n" for address in addresses))
    subprocess.run(["mount", "--bind", directory / "hosts", "/etc/hosts"], check=True)
    with (
        run_server(["microsocks", "-i", "127.0.0.3", "-p", "1080"], directory / "proxy.log"),
        run_devnet(directory / "network", 3, group_size=3, standby_count=0) as devnet,
    ):
        link = devnet.client.run_command("put", "-", stdin=b"clip")["link"]
        errors = [
            devnet.client.try_command(*command, "--proxy", "socks5://proxy.test").get_error_code()
            for command in (["doctor"], ["ls", link], ["wallet", "balance"])
        ]
    assert_no_bug(any(errors), f"errors: {errors}")
