"""C31, C32: a catalog record that a restored ledger lacks must not cause a wrong verdict or
listing, and `repair --all` in a home that has the record must supply it.

In the control, the nodes supply the records.
"""

import time

import pytest

from harness.administration import erase_log, restore_in_place
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_clips
from harness.formats import corrupt_all_copies, execute_sql


class Account:
    """At the ledger's backup, both homes list card A in the project Film, and the upload D."""

    def __init__(self, stack, directory):
        self.network = start_network(stack, directory, 5)
        self.laptop = self.network.create_client("laptop", BALANCE)
        self.cards = {name: write_clips(directory / name, "clip.mov") for name in "ABCD"}
        self.add_card("A")
        self.link = self.laptop.run_command("put", self.cards["D"])["link"]
        kit_path = self.network.copy_recovery_kit(self.laptop)
        self.editor, _ = self.network.recover_client("editor", kit_path)
        self.backup = self.network.create_backup()
        self.backup_addresses = self.list_record_addresses()

    def add_card(self, name, *options):
        self.laptop.run_command("put", self.cards[name], "--into", "Film", *options)

    def list_record_addresses(self):
        rows = execute_sql(self.laptop.home / "state.sqlite", "SELECT address FROM catalog_records")
        return {address for (address,) in rows}

    def list_upload_names(self):
        return sorted(entry["name"] for entry in self.editor.run_command("ls")["entries"])

    def restore_ledger(self):
        erase_log(self.network)
        restore_in_place(self.network, self.backup)
        self.network.run_command("reconcile", "--no-payouts")

    def lose_new_records(self):
        """Afterwards, only `laptop` has the records that it has written since the backup."""
        self.restore_ledger()
        if not IS_CONTROL:
            addresses = self.list_record_addresses() - self.backup_addresses
            corrupt_all_copies(self.network.directory, list(addresses))

    def accept_lost_records(self):
        self.editor.run_command("repair", "--all", "--accept-lost-records")


@pytest.fixture
def account(stack, directory):
    return Account(stack, directory)


def test_repair_supplies_forget_record(account):
    account.laptop.run_command("forget", "D")
    account.lose_new_records()
    account.laptop.run_command("repair", "--all")
    outcome = account.editor.try_command("ls")
    assert_no_bug(outcome.exit_status != 0, f"ls: {describe_outcome(outcome)}")
    assert account.list_upload_names() == ["Film"]


def test_repair_supplies_superseded_record(account):
    account.add_card("B")
    account.lose_new_records()
    account.add_card("C")
    account.laptop.run_command("repair", "--all")
    outcome = account.editor.try_command("ls", "Film/B")
    assert_no_bug(outcome.exit_status != 0, f"ls Film/B: {describe_outcome(outcome)}")


def test_missing_record_is_not_reported_as_ambiguous_name(account, directory):
    account.add_card("B")
    account.lose_new_records()
    account.add_card("C")
    outcome = account.editor.try_command("get", "Film", directory / "copy")
    expected_status = 0 if IS_CONTROL else 75
    assert_no_bug(outcome.exit_status != expected_status, f"get: {describe_outcome(outcome)}")


def test_put_during_outage_lists_no_forgotten_upload(account):
    account.laptop.run_command("forget", "D")
    account.restore_ledger()
    stopped_indexes = [] if IS_CONTROL else range(5)
    account.network.stop_nodes(stopped_indexes)
    process = account.network.start_command(account.editor, "put", account.cards["D"], "--verify")
    time.sleep(12)
    account.network.start_nodes(stopped_indexes)
    outcome = account.network.wait_for_outcome(process)
    assert outcome.output.get("safe_to_erase"), describe_outcome(outcome)
    assert_no_bug("D" not in account.list_upload_names(), "D is safe to erase, but not listed")


@pytest.mark.slow
def test_missing_forget_record_denies_verdict(account):
    account.laptop.run_command("forget", "D")
    account.lose_new_records()
    outcome = account.editor.try_command("verify", account.link, "--source", account.cards["D"])
    assert_no_bug(outcome.output.get("safe_to_erase"), "the forgotten upload is safe to erase")
    assert outcome.get_error_code() == ("not_found" if IS_CONTROL else "unavailable")


@pytest.mark.slow
def test_returned_record_does_not_override_later_verdict(account):
    account.add_card("B")
    account.add_card("C")
    account.laptop.run_command("forget", "D")
    account.lose_new_records()
    account.accept_lost_records()
    assert account.editor.run_command("put", account.cards["D"], "--verify")["safe_to_erase"]
    account.laptop.run_command("repair", "--all")
    names = [entry["name"] for entry in account.laptop.run_command("ls")["entries"]]
    assert_no_bug("D" not in names, f"D is safe to erase, but ls lists {names}")


@pytest.mark.slow
def test_verdict_after_accepted_loss_does_not_fork_project(account):
    account.add_card("B")
    account.lose_new_records()
    account.accept_lost_records()
    account.editor.run_command("verify", "Film/A", "--source", account.cards["A"])
    account.laptop.run_command("repair", "--all")
    names = account.list_upload_names()
    assert_no_bug(names != ["D", "Film"], f"ls lists {names}")
