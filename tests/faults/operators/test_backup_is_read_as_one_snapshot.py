"""`restore` and `check --offline` read one state of a backup, also while `backup --update` runs.

strace delays each read of the backup, as its size or a slow disk would. In the control, the update
ends before the reader starts.
"""

import json
import subprocess

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, log_message
from harness.programs import Outcome, build_command, run_program, wait_until

AMOUNT = 1000
READ_DELAY_US = 30_000
MAX_RESTORE_COUNT = 6


def count_reads(trace_path):
    return trace_path.read_text().count("pread64(") if trace_path.exists() else 0


def read_during_update(network, backup, read_count, *arguments):
    """Runs a command of the ledger, and updates `backup` once that has read `read_count` pages."""
    trace_path = network.directory / "trace"
    trace_path.unlink(missing_ok=True)
    tracer = ["strace", "-f", "-o", trace_path, "-P", backup / "ledger.sqlite", "-e", "pread64"]
    tracer += ["-e", f"inject=pread64:delay_enter={READ_DELAY_US}"]
    if IS_CONTROL:
        network.run_command("backup", "--update", backup)
    command = [*tracer, *build_command("larkspur-ledger", *arguments, "--json")]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        wait_until(
            lambda: count_reads(trace_path) >= read_count or process.poll() is not None,
            60,
            "the reader has started",
            0.01,
        )
        if not IS_CONTROL:
            log_message(
                "update:", describe_outcome(network.try_command("backup", "--update", backup))
            )
        output = json.loads(process.communicate()[0])
    return Outcome(process.returncode, output, "")


def test_restore_during_update_keeps_deposit(stack, directory):
    network = start_network(stack, directory, 0)
    client = network.create_client("client", AMOUNT)
    backup = network.create_backup()
    # SQLite notices the change, and the restore fails, only if the update enlarges the file.
    for index in range(MAX_RESTORE_COUNT):
        network.run_command("deposit", client.get_account(), AMOUNT, "--reference", f"bank-{index}")
        expected_balance = client.get_balance()
        network.stop_ledgers()
        new_directory = directory / f"new_disk{index}"
        outcome = read_during_update(network, backup, 48, "restore", backup, "--dir", new_directory)
        log_message("restore:", describe_outcome(outcome))
        if outcome.exit_status == 0:
            network.ledger_directory = new_directory
            network.start_ledgers()
            break
        network.start_ledgers()
    balance = client.get_balance()
    assert_no_bug(
        balance != expected_balance,
        f"after a restore with {describe_outcome(outcome)}, the balance is {balance}, expected "
        f"{expected_balance}; `check` ends with {describe_outcome(network.try_command('check'))}",
    )


def test_check_during_update_reports_no_damage(stack, directory):
    network = start_network(stack, directory, 0)
    account = network.create_client("client", AMOUNT).get_account()
    backup = network.create_backup()
    for index in range(30):
        network.run_command("deposit", account, AMOUNT, "--reference", f"bank-{index}")
    outcome = read_during_update(network, backup, 16, "check", "--offline", "--dir", backup)
    run_program("larkspur-ledger", "check", "--offline", "--dir", backup)
    assert_no_bug(
        outcome.get_error_code() == "corrupt_data",
        f"the check of an intact backup gives {outcome.output.get('error')}",
    )
