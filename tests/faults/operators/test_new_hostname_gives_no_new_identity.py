"""A node refuses to start on the empty mount point of its unmounted disk.

The node has a standing --invite with unused registrations. In the control, the host name stays.
"""

import socket
import subprocess
from pathlib import Path

import pytest

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.node_process import NodeProcess

MACHINE_ID_PATH = Path("/etc/machine-id")


def replace_machine_id(directory):
    (machine_id := directory / "machine-id").write_text("0123456789abcdef" * 2 + "\n")
    subprocess.run(["mount", "--bind", machine_id, MACHINE_ID_PATH], check=True)


def register_and_unmount(stack, directory):
    network = start_network(stack, directory, 3)
    disk, mount_point = directory / "disk", directory / "mount"
    for path in (disk, mount_point):
        path.mkdir()
    subprocess.run(["mount", "--bind", disk, mount_point], check=True)
    settings = {
        "data_dir": mount_point,
        "network": network.network_file,
        "capacity": "1G",
        "listen": "127.9.9.1:7400",
        "status_listen": "127.9.9.1:7380",
        "invite": network.run_command("invite", "--uses", 5)["tokens"][0],
        "payout_account": network.create_client("volunteer").get_account(),
    }
    node = stack.enter_context(NodeProcess(settings, directory / "node.log"))
    # run_check has entered a private UTS namespace.
    socket.sethostname("first-host")
    node.start()
    first_id = node.wait_for_state("active")["node_id"]
    node.stop()
    subprocess.run(["umount", mount_point], check=True)
    return node, first_id


@pytest.mark.parametrize("has_new_machine_id", [False, True])
def test_new_hostname_gives_no_new_identity(stack, directory, has_new_machine_id):
    if has_new_machine_id and not MACHINE_ID_PATH.exists():
        pytest.skip(f"a bind mount needs an existing {MACHINE_ID_PATH}")
    node, first_id = register_and_unmount(stack, directory)
    if not IS_CONTROL:
        socket.sethostname("second-host")
        if has_new_machine_id:
            replace_machine_id(directory)
    node.start()
    try:
        second_id = node.wait_for_state("active")["node_id"]
    except RuntimeError:
        log_message(
            "the node refuses to start: " + node.log_path.read_text().splitlines()[-1][:200]
        )
        return
    assert_no_bug(
        first_id != second_id,
        f"node {first_id[:12]} is active as {second_id[:12]} without its disk",
    )


def test_other_machine_registers_with_same_invitation_and_path(stack, directory):
    if not MACHINE_ID_PATH.exists():
        pytest.skip(f"a bind mount needs an existing {MACHINE_ID_PATH}")
    node, first_id = register_and_unmount(stack, directory)
    socket.sethostname("second-host")
    replace_machine_id(directory)
    node.settings["listen"] = "127.9.9.2:7400"
    node.start()
    assert node.wait_for_state("active")["node_id"] != first_id
