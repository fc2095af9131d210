"""P1: section_depth of a live network rises by one step at a time.

The ledger restarts, and cannot dial the nodes during `publish`. In the control, it can.
"""

import subprocess
import time

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, BrokenPromiseError, describe_outcome, log_message
from harness.footage import MIB, write_random_file
from harness.ledger import NODE_PORT
from harness.programs import wait_until

NODE_COUNT = 12
LEDGER_GROUP_ID = 61000
FILTER_SCRIPT = f"""
add table inet faults
add chain inet faults output {{ type filter hook output priority 0; }}
add rule inet faults output meta skgid {LEDGER_GROUP_ID} tcp dport {NODE_PORT} reject
"""


def test_section_depth_rises_stepwise_on_live_network(stack, directory):
    network = start_network(stack, directory, NODE_COUNT)
    ledger = network.ledgers[0]
    ledger.stop()
    ledger.command[:0] = ["setpriv", f"--regid={LEDGER_GROUP_ID}", "--clear-groups"]
    ledger.start()
    client = network.create_client("client", BALANCE)
    link = client.run_command("put", write_random_file(directory / "clip", 20 * MIB), "--verify")[
        "link"
    ]
    if not IS_CONTROL:
        subprocess.run(["nft", "-f", "-"], input=FILTER_SCRIPT, text=True, check=True)
    ledger.stop()
    ledger.start()
    outcome = network.try_command("publish", "--param", "section_depth=6")
    if outcome.exit_status != 0:
        log_message(f"publish is refused: {outcome.output['error']}")
        return
    subprocess.run(["nft", "delete table inet faults"], check=True)

    def has_spread():
        time.sleep(2)
        status = network.run_command("status")
        return status.get("reachable_node_count") and status.get("outdated_node_count") == 0

    wait_until(has_spread, 600, "the nodes have the new network file")
    time.sleep(90)
    print([network.fetch_node_status(index)["state"] for index in range(NODE_COUNT)])
    reversal = network.try_command("publish", "--param", "section_depth=0")
    download = client.try_command("get", link, directory / "copy", "--retry-for", "20s")
    clip = write_random_file(directory / "next", 10 * MIB)
    upload = client.try_command("put", clip, "--verify", "--retry-for", "20s")
    print(download.output.get("error"), upload.output.get("error"))
    raise BrokenPromiseError(
        f"section_depth went from 0 to 6; lowering it: {describe_outcome(reversal)}; "
        f"get: {describe_outcome(download)}; put: {describe_outcome(upload)}"
    )
