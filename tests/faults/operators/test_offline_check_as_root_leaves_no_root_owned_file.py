"""`check --offline` as root must leave no file that the ledger's user cannot open."""

import subprocess

from harness.ledger import create_ledger_network
from harness.programs import build_command


def test_offline_check_as_root_leaves_no_root_owned_file(directory):
    with create_ledger_network(directory) as network:
        network.start_ledgers()
        network.stop_ledgers()
    ledger_directory = network.ledger_directory
    subprocess.run(["chown", "-R", "65534:65534", ledger_directory], check=True)
    program = build_command("larkspur-ledger")[0]
    subprocess.run([program, "--dir", ledger_directory, "check", "--offline"], check=True)
    assert [path.name for path in ledger_directory.rglob("*") if path.stat().st_uid == 0] == []
