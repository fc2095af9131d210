"""`larkspur-node doctor` must fail if the node cannot earn, and must report a failed disk.

Three nodes have a tmpfs each. Node 0: another program fills its disk, so it releases all its
positions. Node 1: its disk is unmounted. Node 2: it has finished `leave`.
The control does none of the three.
"""

import contextlib
import os
import subprocess
import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger import LedgerNetwork
from harness.network import fetch_text
from harness.programs import build_command, run_json_command, run_program, wait_until

CASE_NAMES = ["full disk", "unmounted disk", "finished leave"]


@pytest.mark.slow
def test_doctor_fails_node_that_cannot_earn(directory, stack):
    network = LedgerNetwork(directory, stack, 1, {})
    data_directories = [network.get_data_directory(index) for index in range(len(CASE_NAMES))]
    for path in data_directories:
        path.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64M", "tmpfs", path], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", "--quiet", path])
    network.start_ledgers()
    network.add_nodes(9, "--positions", 2)
    client = network.create_client("client", 10**9)
    (directory / "clip").write_bytes(os.urandom(12 << 20))
    client.run_command("put", directory / "clip")
    time.sleep(5)

    start_time = time.monotonic()
    if not IS_CONTROL:
        run_program("larkspur-node", "leave", "--data-dir", data_directories[2])
        free_size = os.statvfs(data_directories[0]).f_bavail * 4096
        (data_directories[0] / "other-program.bin").write_bytes(bytes(free_size - (1 << 20)))

        # The other program also takes the space that the node frees.
        def has_released_all_positions() -> bool:
            free_size = os.statvfs(data_directories[0]).f_bavail * 4096
            with (data_directories[0] / "other-program.bin").open("ab") as file:
                file.write(bytes(max(0, free_size - (1 << 20))))
            return network.fetch_node_status(0)["position_count"] == 0

        wait_until(has_released_all_positions, 240, "node 0 has released all positions")
        time.sleep(20)
        subprocess.run(["umount", "--lazy", data_directories[1]], check=True)
        start_time = time.monotonic()
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: network.fetch_node_status(1)["has_disk_failed"], 90, "disk failure")

    failures = []
    for index, name in enumerate(CASE_NAMES):
        status_url = network.get_status_url(index)
        (directory / "empty.toml").write_text("")
        options = ("--config", directory / "empty.toml", "--status-listen", status_url[7:])
        outcome = run_json_command(build_command("larkspur-node", "doctor", *options))
        checks = {check["check"]: check for check in outcome.output["checks"]}
        problem_line = fetch_text(f"{status_url}/metrics").splitlines()[-1]
        print(f"{name}: doctor exits with {outcome.exit_status}; {problem_line}")
        for check in filter(None, map(checks.get, ("state", "disk"))):
            print(f"  {check['verdict']} {check['check']}: {check['message']}")
        if (outcome.exit_status == 0) != IS_CONTROL:
            failures.append(name)
    warning_count = (directory / "node1.log").read_text().count("was unmounted")
    print(
        f"node 1 logged the unmount {warning_count} times in {time.monotonic() - start_time:.0f} s"
    )
    assert_no_bug(failures, f"cases in which doctor has the wrong exit status: {failures}")
