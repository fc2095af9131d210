"""Regression: while the first of two ledger hosts is off, `ls` and `find` never ask the second one.

The packets to the dead host are dropped. In the control it refuses connections instead.
"""

import subprocess

from harness.devnet import Client
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.ledger import create_ledger_network
from harness.postgresql import run_postgresql

COMMANDS = [("ls",), ("find", "clip")] * 3


def test_ls_fails_over_to_second_ledger(directory):
    with run_postgresql() as url, create_ledger_network(directory, ledger_count=2) as network:
        network.start_ledgers("--database", url)
        network.add_nodes(5)
        laptop, desktop = network.create_client("laptop", 10**9), Client(directory / "desktop")
        desktop.run_command("init", "--recovery-key", laptop.home / "recovery-kit.txt")
        network.ledgers[0].kill()
        if not IS_CONTROL:
            address = network.endpoints[0].split(":")[0]
            chain = f"type filter hook input priority 0; ip daddr {address} drop;"
            rules = f"table ip outage {{ chain input {{ {chain} }}; }}\n"
            subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        laptop.run_command("put", write_random_file(directory / "clip", 1000))
        empty_count = sum(not desktop.run_command(*command)["entries"] for command in COMMANDS)
        assert_no_bug(
            empty_count > 0, f"{empty_count} of {len(COMMANDS)} listings omit the saved upload"
        )
