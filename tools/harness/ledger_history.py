"""Records what clients of the ledger send and get back, and checks that against the accounts."""

import itertools
import os
import random
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass

from harness.fault_test import assert_no_bug, log_message
from harness.ledger import LedgerNetwork
from harness.programs import Json, Outcome, wait_until

BALANCE = 10**14
TEMPORARY_FAILURE_STATUS = 75
MAX_ATTEMPT_COUNT = 10
PROGRESS_TIMEOUT_S = 180


@dataclass(frozen=True)
class Operation:
    kind: str
    request: Json
    response: Json
    start_time: float
    end_time: float
    attempt_count: int


class LedgerHistory:
    """Each `send_*` method sends one request with `reference` until it is confirmed."""

    def __init__(self, network: LedgerNetwork) -> None:
        self._network = network
        self._payer = network.create_client("payer", BALANCE)
        self._owners = [network.create_client(f"owner{index}", BALANCE) for index in range(2)]
        self.accounts = [owner.get_account() for owner in self._owners]
        self.operations: list[Operation] = []
        self.stop = threading.Event()
        self.senders = {
            "upload": self.send_upload,
            "deposit": self.send_deposit,
            "transfer": self.send_transfer,
            "payout": self.send_payout,
        }

    def send_upload(self, reference: str) -> None:
        path = self._network.directory / reference
        path.write_bytes(os.urandom(1000))
        arguments = ("put", path, "--into", "project")
        self._record("upload", {"name": reference}, lambda: self._payer.try_command(*arguments))

    def send_deposit(self, reference: str) -> None:
        amount = random.randint(1, 10**6)
        arguments = ("deposit", self.accounts[0], amount, "--reference", reference)
        request = {"arguments": arguments, "amount": amount}
        self._record("deposit", request, lambda: self._network.try_command(*arguments))

    def send_transfer(self, reference: str) -> None:
        amount = random.randint(1, 10**6)
        arguments = ("wallet", "transfer", self.accounts[0], amount, "--reference", reference)
        request = {"arguments": arguments, "amount": amount}
        self._record("transfer", request, lambda: self._owners[1].try_command(*arguments))
        # The ledger admits 20 transfers a minute from one subnet.
        self.stop.wait(3)

    def send_payout(self, reference: str) -> None:
        arguments = ("payout", "--reference", reference)
        request = {"arguments": arguments}
        self._record("payout", request, lambda: self._network.try_command(*arguments))
        self.stop.wait(1)

    def run_sender(self, kind: str) -> None:
        try:
            for number in itertools.takewhile(lambda _: not self.stop.is_set(), itertools.count()):
                self.senders[kind](f"{kind}-{number}")
        finally:
            self.stop.set()

    def wait_for_progress(self) -> None:
        """Waits until a request of each kind that started after this call is confirmed."""
        start_time = time.monotonic()

        def has_progress() -> bool:
            kinds = {item.kind for item in self.operations if item.start_time > start_time}
            return self.stop.is_set() or kinds == set(self.senders)

        wait_until(has_progress, PROGRESS_TIMEOUT_S, "each kind of request is confirmed")

    def check_operations(self) -> None:
        for kind in self.senders:
            operations = self._list_operations(kind)
            log_message(
                f"{kind}: {len(operations)} confirmed, the slowest in "
                f"{max(item.end_time - item.start_time for item in operations):.1f} s"
            )
        self._check_balances()
        self._check_uploads()
        self._check_payouts()
        status = self._network.run_command("status")
        assert_no_bug(status["is_restore_pending"], f"restore: {status['is_restore_pending']}")
        self._network.run_command("check")
        repeated = [item.request for item in self.operations if item.attempt_count > 1]
        assert_no_bug(repeated, f"commands that failed and were repeated: {repeated}")

    def _record(self, kind: str, request: Json, run_command: Callable[[], Outcome]) -> None:
        start_time = time.monotonic()
        attempt_count, outcome = 1, run_command()
        while outcome.exit_status == TEMPORARY_FAILURE_STATUS and attempt_count < MAX_ATTEMPT_COUNT:
            log_message(kind, request, outcome.output)
            attempt_count, outcome = attempt_count + 1, run_command()
        response = outcome.require_success()
        self.operations.append(
            Operation(kind, request, response, start_time, time.monotonic(), attempt_count)
        )

    def _list_operations(self, kind: str) -> list[Operation]:
        return [item for item in self.operations if item.kind == kind]

    def _check_balances(self) -> None:
        transfers, deposits = self._list_operations("transfer"), self._list_operations("deposit")
        sums = list(itertools.accumulate(item.request["amount"] for item in transfers))
        wrong = [
            item
            for item, total in zip(transfers, sums, strict=True)
            if item.response["balance"] != BALANCE - total
        ]
        assert_no_bug(wrong, f"transfers that answered with a wrong balance: {wrong}")
        deposited = sum(item.request["amount"] for item in deposits)
        expected = [BALANCE + deposited + sums[-1], BALANCE - sums[-1]]
        balances = [owner.get_balance() for owner in self._owners]
        assert_no_bug(balances != expected, f"balances {balances}, expected {expected}")

    def _check_uploads(self) -> None:
        uploads = self._list_operations("upload")
        spent = BALANCE - self._payer.get_balance()
        reported = sum(item.response["paid_amount"] for item in uploads)
        assert_no_bug(spent != reported, f"the payer spent {spent}, and put reported {reported}")
        names = {row["path"] for row in self._payer.run_command("ls", "project")["entries"]}
        difference = names ^ {item.request["name"] for item in uploads}
        assert_no_bug(difference, f"names in only one of catalog and history: {difference}")

    def _check_payouts(self) -> None:
        payouts = [item for item in self._list_operations("payout") if item.response["items"]]
        numbers = [item.response["number"] for item in payouts]
        is_sequence = numbers == list(range(1, len(numbers) + 1))
        assert_no_bug(not numbers or not is_sequence, f"payout numbers: {numbers}")
        amounts: Counter[str] = Counter()
        for item in payouts:
            repeated = self._network.run_command(*item.request["arguments"])
            if any(repeated[key] != item.response[key] for key in ("number", "items")):
                assert_no_bug(True, f"payout {item.response} is repeated as {repeated}")
            amounts.update({row["account"]: row["amount"] for row in item.response["items"]})
        total = self._network.run_command("status")["payouts"]
        assert_no_bug(total != amounts.total(), f"payouts {total}, exported {amounts.total()}")


@contextmanager
def record_history(network: LedgerNetwork) -> Iterator[LedgerHistory]:
    """Sends requests of each kind until exit, which checks the history."""
    history = LedgerHistory(network)
    with ThreadPoolExecutor(len(history.senders)) as executor:
        futures = [executor.submit(history.run_sender, kind) for kind in history.senders]
        try:
            history.wait_for_progress()
            yield history
            history.wait_for_progress()
        finally:
            history.stop.set()
        for future in futures:
            future.result()
    history.check_operations()
