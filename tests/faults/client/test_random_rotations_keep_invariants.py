"""Random rotations, faults and recoveries on two homes keep the invariants of "Rotation" in
docs/reference/formats.md. LARKSPUR_ROTATION_SEEDS sets the number of seeds.
"""

import os
import random
import re
import shutil
import subprocess
from collections import defaultdict

import pytest

from harness.administration import restore_in_place
from harness.fault_network import BALANCE, start_network
from harness.fault_test import log_message
from harness.footage import write_random_file

STEP_COUNT = 25
SEED_COUNT = int(os.environ.get("LARKSPUR_ROTATION_SEEDS", "2"))
REFUSAL_CODES = ("permission_denied", "not_found")


def list_links(client):
    entries = client.run_command("ls")["entries"]
    return {entry["link"] for entry in entries if entry["state"] == "saved"}


def find_secrets(text):
    return set(re.findall(r"LARKSPUR-(?:SECRET|PENDING)-([\w-]+)", text))


class RotationModel:
    def __init__(self, network, seed):
        self.network = network
        self.random = random.Random(seed)
        self.path_count = 0
        first = network.create_client("first", BALANCE)
        self.kits = [self.copy_file(first.home / "recovery-kit.txt")]
        self.valid_kits = list(self.kits)
        self.clients = [first, network.recover_client("second", self.kits[0])[0]]
        # By home: the kits of its unfinished rotation, and the secrets and links that it has had.
        self.kept_kits = defaultdict(list)
        self.secrets = defaultdict(set)
        self.links = defaultdict(set)
        self.backup = network.create_backup()

    def make_path(self):
        self.path_count += 1
        return self.network.directory / f"path{self.path_count}"

    def copy_file(self, path):
        return shutil.copy(path, self.make_path())

    def try_recovery(self, kit):
        return self.network.recover_client(self.make_path().name, kit)

    def read_ledger_keys(self):
        return self.network.query_database("SELECT * FROM account_keys ORDER BY public_key")

    def record_attempt(self, client, earlier_keys, has_succeeded=False):
        if client.kit_copy_path.exists():
            self.kits.append(client.kit_copy_path.rename(self.make_path()))
            self.kept_kits[client.home].append(self.kits[-1])
        if has_succeeded or self.read_ledger_keys() != earlier_keys:
            self.valid_kits = list(self.kept_kits[client.home])
            self.kept_kits.clear()
            if not has_succeeded:
                self.kept_kits[client.home] = list(self.valid_kits)

    def try_rotation(self, client, *options):
        earlier_keys, earlier_kits = self.read_ledger_keys(), list(self.kits)
        outcome = client.try_command("key", "rotate", *options)
        log_message(outcome.output)
        self.record_attempt(client, earlier_keys, outcome.exit_status == 0)
        if outcome.exit_status == 0 and not outcome.output["is_resumed"]:
            for kit in earlier_kits:
                assert self.try_recovery(kit)[1].get_error_code() in REFUSAL_CODES
        return outcome

    def rotate_key(self, client):
        outcome = self.try_rotation(client)
        if outcome.exit_status == 0:
            return
        earlier_keys = self.read_ledger_keys()
        advice = re.search(r"`larkspur-ledger (unfreeze [^`]+)`", outcome.stderr)
        assert advice, outcome.stderr
        self.network.run_command(*advice[1].split())
        self.record_attempt(client, earlier_keys)
        if self.random.random() < 0.7:
            self.try_rotation(client).require_success()

    def rotate_frozen_account(self, client):
        account = re.search(r"Account: +(\w+)", self.kits[0].read_text())[1]
        self.network.run_command("freeze", account)
        self.rotate_key(client)
        self.network.run_command("unfreeze", account)

    def rotate_without_nodes(self, client):
        self.network.stop_nodes([2, 3, 4])
        self.try_rotation(client, "--retry-for", 0)
        self.network.start_nodes([2, 3, 4])

    def rotate_without_ledger(self, client):
        self.network.stop_ledgers()
        self.try_rotation(client, "--retry-for", 0)
        self.network.start_ledgers()

    def kill_rotation(self, client):
        earlier_keys = self.read_ledger_keys()
        injection = f"inject=fsync:signal=KILL:when={self.random.randint(1, 30)}"
        tracer = ["strace", "-o", "/dev/null", "-e", "trace=fsync", "-e", injection]
        command = [*tracer, *client.build_command("key", "rotate")]
        result = subprocess.run(command, capture_output=True, timeout=120)
        log_message(injection, result.returncode)
        self.record_attempt(client, earlier_keys, result.returncode == 0)

    def restore_ledger(self, client):
        restore_in_place(self.network, self.backup)
        # This request returns once the ledger has caught up.
        client.try_command("wallet", "balance")
        self.network.run_command("reconcile", "--no-payouts")

    def lose_rotation(self, client):
        self.rotate_without_nodes(client)
        self.restore_ledger(client)

    def import_kit(self, client):
        kit = self.random.choice(self.random.choice([self.kits, self.valid_kits]))
        outcome = client.try_command("init", "--recovery-key", kit)
        assert outcome.exit_status == 0 or kit not in self.valid_kits, outcome.stderr
        self.secrets[client.home] |= find_secrets(kit.read_text())
        # A secret that a kept kit lacks is that of a separate rotation, which disables that kit.
        secret = find_secrets((client.home / "secret.key").read_text())
        self.kept_kits[client.home] = [
            kept for kept in self.kept_kits[client.home] if secret <= find_secrets(kept.read_text())
        ]

    def replace_home(self, client):
        shutil.rmtree(client.home)
        for state in (self.kept_kits, self.secrets, self.links):
            state.pop(client.home, None)
        self.import_kit(client)

    def save_clip(self, client):
        outcome = client.try_command("put", write_random_file(self.make_path(), 1000))
        if outcome.get_error_code() not in REFUSAL_CODES:
            self.links[client.home].add(outcome.require_success()["link"])

    def check_invariants(self):
        expected_links = set()
        for client in self.clients:
            secrets = find_secrets(client.run_command("key", "export")["recovery_key"])
            assert secrets >= self.secrets[client.home]
            self.secrets[client.home] = secrets
            if client.try_command("wallet", "balance").get_error_code() in REFUSAL_CODES:
                continue
            links = list_links(client)
            assert links >= self.links[client.home]
            self.links[client.home] = links
            expected_links |= links
            assert list_links(self.try_recovery(client.home / "secret.key")[0]) >= links
        assert self.valid_kits
        for kit in self.valid_kits:
            recovered, outcome = self.try_recovery(kit)
            outcome.require_success()
            assert list_links(recovered) >= expected_links

    def run_step(self):
        operations = [
            *(self.rotate_key, self.kill_rotation, self.import_kit) * 3,
            *(self.rotate_frozen_account, self.rotate_without_nodes, self.rotate_without_ledger),
            *(self.restore_ledger, self.lose_rotation, self.replace_home),
        ]
        operation, client = self.random.choice(operations), self.random.choice(self.clients)
        log_message(operation.__name__, client.home.name)
        operation(client)
        self.save_clip(self.random.choice(self.clients))
        self.check_invariants()


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_rotations_keep_invariants(stack, directory, seed):
    model = RotationModel(start_network(stack, directory, 5), seed)
    for _ in range(STEP_COUNT):
        model.run_step()
