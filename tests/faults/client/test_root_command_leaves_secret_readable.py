"""C34: a command that root runs in a user's home must leave the secret and the kit readable.

In the control, the administrator has published no new network file.
"""

import subprocess

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.programs import wait_until


def test_root_command_leaves_secret_readable(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    client.run_command("put", write_random_file(directory / "first"))
    subprocess.run(["chown", "-R", "nobody:nogroup", client.home], check=True)
    if not IS_CONTROL:
        network.run_command("publish", "--param", "price_floor=110")
        wait_until(lambda: network.run_command("status")["outdated_node_count"] == 0, 120, "sync")
    client.run_command("put", write_random_file(directory / "second"), "--verify")
    paths = [*client.home.glob("secret*"), client.home / "recovery-kit.txt"]
    owners = {path.name: path.owner() for path in paths}
    assert_no_bug(set(owners.values()) != {"nobody"}, f"owners: {owners}")
