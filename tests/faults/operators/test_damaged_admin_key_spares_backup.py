"""A changed digit in the ledger's own `admin.pub` neither spoils a backup nor survives a restore.

The running ledger has read the key before. In the control, the file is intact.
"""

import shutil

from harness.administration import restore_in_place
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug


def damage_public_key(network):
    path = network.ledger_directory / "admin.pub"
    text = path.read_text().rstrip()
    if not IS_CONTROL:
        path.write_text(text[:-1] + ("1" if text[-1] == "0" else "0") + "\n")


def require_administrator_access(network, backup):
    try:
        restore_in_place(network, backup)
    except RuntimeError as error:
        assert_no_bug(True, f"the restore fails, or refuses its administrator: {error}")


def test_update_keeps_intact_admin_key(stack, directory):
    network = start_network(stack, directory, 0)
    backup = network.create_backup()
    damage_public_key(network)
    network.try_command("backup", "--update", backup)
    network.stop_ledgers()
    shutil.rmtree(network.ledger_directory)
    require_administrator_access(network, backup)


def test_restore_replaces_damaged_admin_key(stack, directory):
    network = start_network(stack, directory, 0)
    backup = network.create_backup()
    damage_public_key(network)
    require_administrator_access(network, backup)
