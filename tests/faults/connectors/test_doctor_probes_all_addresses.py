"""Regression: `doctor` reports that the network is down although `put` and `get` work.

The names of the ledger and the bootstrap nodes have an IPv6 and an IPv4 address, and the programs
listen on IPv4. The control gives the names only the IPv4 address.
"""

import subprocess

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug


def test_doctor_probes_all_addresses(directory):
    with run_devnet(directory / "net", 5) as devnet:
        status = devnet.run_command("status")
        lines, options = ["127.0.0.1 localhost"], []
        for index, process in enumerate([status["ledger"], *status["nodes"][:3]]):
            address, port = process["endpoint"].split(":")
            lines.append(f"{address} host{index}.test")
            if not IS_CONTROL:
                lines.append(f"::1 host{index}.test")
            options.append(f"--{'bootstrap' if index else 'endpoint'}=host{index}.test:{port}")
        (directory / "hosts").write_text("\n".join(lines) + "\n")
        subprocess.run(["mount", "--bind", directory / "hosts", "/etc/hosts"], check=True)
        network = ["--network", devnet.run_ledger_command("publish", *options)["network_file"]]
        link = devnet.client.run_command(*network, "put", "-", stdin=b"clip")["link"]
        devnet.client.run_command(*network, "get", link, directory / "clip")
        outcome = devnet.client.try_command(*network, "doctor")
    messages = [check["message"] for check in outcome.output["checks"]]
    assert_no_bug(
        outcome.exit_status != 0, f"put and get work; doctor: {outcome.exit_status}, {messages}"
    )
