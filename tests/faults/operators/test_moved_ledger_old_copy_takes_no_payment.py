"""After a documented move, the old copy of the ledger cannot spend a balance again.

The ledger keeps its host name, which one client still resolves to the old host. In the control,
the old copy stays stopped.
"""

import shutil
import subprocess

from harness.daemon import Daemon
from harness.fault_network import FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import write_random_file
from harness.ledger import LEDGER_PORT
from harness.programs import build_command, run_json_command

DEPOSIT = 400
HOST_NAME = "ledger.example.test"
OLD_ADDRESS, NEW_ADDRESS = "127.9.9.1", "127.9.9.2"


def test_moved_ledger_old_copy_takes_no_payment(stack, directory):
    hosts, stale_hosts = directory / "hosts", directory / "stale-hosts"
    for path in (hosts, stale_hosts):
        path.write_text(f"{OLD_ADDRESS} {HOST_NAME}\n")
    # run_check has entered a private mount namespace.
    subprocess.run(["mount", "--bind", hosts, "/etc/hosts"], check=True)
    addresses = [HOST_NAME, *(f"127.9.8.{index}" for index in range(1, 8))]
    network = FaultNetwork(directory, stack, addresses)
    network.endpoints = [f"{OLD_ADDRESS}:{LEDGER_PORT}"]
    network.replica_node_count = 3
    network.start_ledgers()
    network.add_nodes(7)
    desktop = network.create_client("desktop", DEPOSIT)
    laptop, outcome = network.recover_client("laptop", network.copy_recovery_kit(desktop))
    outcome.require_success()

    network.stop_ledgers()
    moved = shutil.copytree(network.ledger_directory, directory / "moved")
    hosts.write_text(f"{NEW_ADDRESS} {HOST_NAME}\n")
    # The copy that starts last writes the log.
    servers = ({} if IS_CONTROL else {OLD_ADDRESS: network.ledger_directory}) | {NEW_ADDRESS: moved}
    for address, path in servers.items():
        options = ("--dir", path, "--listen", f"{address}:{LEDGER_PORT}")
        command = build_command("larkspur-ledger", "serve", *options)
        stack.callback(Daemon(command, directory / f"{address}.log").kill)
        network.run_command("invitations", "--connect", f"{address}:{LEDGER_PORT}")
    first = desktop.run_command("put", write_random_file(directory / "first"))
    require_condition(desktop.get_balance() == 0, "the first upload spends the whole deposit")

    launcher = ["unshare", "--mount", "sh", "-ec", 'mount --bind "$0" /etc/hosts; exec "$@"']
    arguments = ("put", write_random_file(directory / "second"), "--verify", "--retry-for", "20s")
    second = run_json_command([*launcher, str(stale_hosts), *laptop.build_command(*arguments)])
    is_listed = "second" in [item["name"] for item in desktop.run_command("ls")["entries"]]
    total = first["paid_amount"] + second.output.get("paid_amount", 0)
    assert_no_bug(
        total > DEPOSIT,
        f"{DEPOSIT} deposited, {total} spent; second put: {describe_outcome(second)}, "
        f"safe_to_erase={second.output.get('safe_to_erase')}; the moved ledger lists it: "
        f"{is_listed}",
    )
