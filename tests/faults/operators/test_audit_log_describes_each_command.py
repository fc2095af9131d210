"""The audit log has the arguments that decide a change, and no command that nobody has run."""

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.programs import build_command, run_json_command


def list_entries(network, name):
    return network.run_command("audit-log", "--name", name)["entries"]


def record_details(network, *arguments):
    network.run_command(*arguments)
    return list_entries(network, "administrator")[-1]["details"]


def test_permitted_read_has_no_entry(stack, directory):
    network = start_network(stack, directory)
    key_directory = network.run_command("admin", "add", "probe", "--role", "monitor")["directory"]
    command = build_command("larkspur-ledger", "--dir", key_directory)
    run_json_command([*command, "check" if IS_CONTROL else "at-risk"]).require_success()
    entries = [(entry["action"], entry["outcome"]) for entry in list_entries(network, "probe")]
    assert_no_bug(entries, f"after one permitted read, the monitor has the entries {entries}")


def test_entry_has_deciding_arguments(stack, directory):
    network = start_network(stack, directory)
    account = network.create_client("client", BALANCE).get_account()
    deposit = ("deposit", account, 500, "--reference", "bank-1")
    plain_details = [record_details(network, *deposit), record_details(network, "invite")]
    network.run_command("reverse", "--reference", "bank-1")
    variants = [
        (*deposit, "--undo-reversal"),
        ("invite", "--positions", 256, "--expires-in", "3000d"),
    ]
    if IS_CONTROL:
        variants = [("deposit", account, 600, "--reference", "bank-2"), ("invite", "--uses", 2)]
    omitted = [
        (variant[0], details)
        for variant, details in zip(variants, plain_details, strict=True)
        if record_details(network, *variant) == details
    ]
    assert_no_bug(
        omitted, f"entries that equal those of the command without its options: {omitted}"
    )
