"""`doctor --data-dir` and `status --data-dir` must not report another node as this one.

One machine runs two nodes with the default status_listen, one per disk. The second node stops and
its disk is unmounted, as after a reboot without that disk. In the control the disk stays mounted.
"""

import subprocess

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger import LedgerNetwork
from harness.node_process import NodeProcess
from harness.programs import build_command, run_json_command


def test_doctor_reports_no_other_node(directory, stack):
    network = LedgerNetwork(directory, stack, 1, {})
    network.start_ledgers()
    network.add_nodes(4)
    account = network.create_client("volunteer").get_account()
    second_disk = directory / "disk2"
    second_disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", second_disk], check=True)
    stack.callback(subprocess.run, ["umount", "--lazy", "--quiet", second_disk])
    nodes, node_ids = [], []
    for number in (1, 2):
        settings = {
            "data_dir": directory / f"disk{number}",
            "network": network.network_file,
            "capacity": "1G",
            "listen": f"127.9.0.{number}:7400",
            "invite": network.run_command("invite")["tokens"][0],
            "payout_account": account,
        }
        nodes.append(stack.enter_context(NodeProcess(settings, directory / f"disk{number}.log")))
        nodes[-1].start()
        nodes[-1].wait_for_status(
            lambda status: status["endpoint"] == nodes[-1].settings["listen"], "the node answers"
        )
        node_ids.append(nodes[-1].wait_for_state("active")["node_id"])

    nodes[1].stop()
    if not IS_CONTROL:
        subprocess.run(["umount", second_disk], check=True)
    doctor, status = (
        run_json_command(build_command("larkspur-node", command, "--data-dir", second_disk))
        for command in ("doctor", "status")
    )
    for check in doctor.output.get("checks", []):
        print(f"{check['verdict']} {check['check']}: {check['message']}")
    is_first_node = status.output.get("node_id") == node_ids[0]
    assert_no_bug(
        doctor.exit_status == 0 or status.exit_status == 0,
        f"for the stopped second node, doctor exits with {doctor.exit_status} and status with "
        f"{status.exit_status}{', showing the first node' if is_first_node else ''}",
    )
