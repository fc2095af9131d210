"""The administrator's procedures of the guides: restoring the accounts, and upgrading."""

import os
import shutil
import socket
from pathlib import Path

from harness import programs
from harness.ledger import LedgerNetwork
from harness.programs import wait_until

CURRENT_PROGRAM_DIRECTORY = programs.PROGRAM_DIRECTORY
# The parameters that an upgraded network keeps. A new network's defaults exclude earlier releases.
EARLIER_RANKING = {"max_position_count": 64, "slot_count": 1024, "protocol_3_unix_time_s": 0}


def restore_in_place(network: LedgerNetwork, backup: Path, *serve_arguments: object) -> None:
    """Follows steps 1 and 2 of "Restore" in docs/guide/administrator.md."""
    network.stop_ledgers()
    for path in network.ledger_directory.glob("ledger.sqlite*"):
        path.unlink()
    network.run_command("restore", backup)
    network.start_ledgers(*serve_arguments)


def restore_on_empty_disk(network: LedgerNetwork, backup: Path) -> None:
    """Restores `backup` after the loss of the ledger's whole directory."""
    network.stop_ledgers()
    shutil.rmtree(network.ledger_directory)
    restore_in_place(network, backup)


def erase_log(network: LedgerNetwork) -> None:
    """Stops the ledgers, and restarts all log replicas on empty disks."""
    network.stop_ledgers()
    for replica in network.log_replicas.daemons:
        replica.kill()
        shutil.rmtree(replica.command[replica.command.index("--dir") + 1])
        replica.start()
    # A ledger that starts before its replicas refuses the set-up's next command.
    commands = [replica.command for replica in network.log_replicas.daemons]
    endpoints = [command[command.index("--listen") + 1] for command in commands]
    wait_until(lambda: all(map(_is_listening, endpoints)), 60, "the log replicas listen")


def _is_listening(endpoint: str) -> bool:
    host, port = endpoint.split(":")
    with socket.socket() as connection:
        return connection.connect_ex((host, int(port))) == 0


def select_released_programs() -> None:
    programs.PROGRAM_DIRECTORY = Path(os.environ["RELEASED_BIN"])


def stop_for_upgrade(network: LedgerNetwork) -> None:
    """Stops all processes, and selects the checkout's programs for their next start."""
    for node in network.nodes:
        node.stop()
        node.command[0] = str(CURRENT_PROGRAM_DIRECTORY / "larkspur-node")
    network.stop_ledgers()
    programs.PROGRAM_DIRECTORY = CURRENT_PROGRAM_DIRECTORY
