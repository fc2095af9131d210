"""A development network and its clients."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness.network import fetch_json
from harness.programs import (
    LINUX_PROGRAM_DIRECTORY,
    Json,
    Outcome,
    build_command,
    run_json_command,
    run_program,
)


@dataclass(frozen=True)
class Client:
    home: Path

    @property
    def kit_copy_path(self) -> Path:
        """The default for the required --kit-copy of `key rotate`."""
        return self.home.with_name(self.home.name + "-kit-copy.txt")

    def build_command(self, *arguments: object) -> list[str]:
        if arguments[:2] == ("key", "rotate") and "--kit-copy" not in arguments:
            arguments += ("--kit-copy", self.kit_copy_path)
        return build_command("larkspur", "--home", self.home, *arguments)

    def try_command(self, *arguments: object, stdin: bytes = b"") -> Outcome:
        return run_json_command(self.build_command(*arguments), stdin)

    def run_command(self, *arguments: object, stdin: bytes = b"") -> Json:
        return self.try_command(*arguments, stdin=stdin).require_success()

    def start_command(self, *arguments: object) -> subprocess.Popen[bytes]:
        command = self.build_command(*arguments, "--json")
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)

    def get_account(self) -> str:
        return str(self.run_command("wallet", "balance")["account"])

    def get_balance(self) -> int:
        return int(self.run_command("wallet", "balance")["balance"])


class ReleasedClient(Client):
    """Runs the client of the last release; see make/upgrade.mk."""

    def build_command(self, *arguments: object) -> list[str]:
        program = Path(os.environ["LAST_RELEASE_BIN"], "larkspur")
        return [str(program), *super().build_command(*arguments)[1:]]


class LinuxClient(Client):
    """Runs on Linux also while the other clients are those of Windows."""

    def build_command(self, *arguments: object) -> list[str]:
        return [str(LINUX_PROGRAM_DIRECTORY / "larkspur"), *super().build_command(*arguments)[1:]]


@dataclass(frozen=True)
class Devnet:
    directory: Path

    @property
    def client(self) -> Client:
        return Client(self.directory / "client")

    @property
    def network_file(self) -> Path:
        return self.directory / "network.json"

    def run_command(self, command: str, *arguments: object) -> Json:
        return run_program("larkspur", "devnet", command, "--dir", self.directory, *arguments)

    def run_ledger_command(self, *arguments: object) -> Json:
        return run_program("larkspur-ledger", *arguments, "--dir", self.directory / "ledger")

    def list_nodes(self) -> list[Json]:
        return list(self.run_command("status")["nodes"])

    def create_client(self, home: Path, balance: int = 10**9) -> Client:
        self.run_command("client", "--home", home, "--balance", balance)
        return Client(home)


@contextmanager
def run_devnet(directory: Path, node_count: int, **parameters: object) -> Iterator[Devnet]:
    """Starts a network with the given network parameters, and stops it on exit."""
    devnet = Devnet(directory)
    options = [word for name in parameters for word in ("--param", f"{name}={parameters[name]}")]
    try:
        devnet.run_command("up", "--nodes", node_count, *options)
        yield devnet
    finally:
        run_json_command(build_command("larkspur", "devnet", "down", "--dir", directory))


def fetch_node_page(status_url: str, path: str) -> Json:
    return fetch_json(status_url + path)


def list_stored_addresses(status_url: str) -> list[str]:
    addresses: list[str] = []
    while page := fetch_node_page(
        status_url, f"/chunks?after={addresses[-1]}" if addresses else "/chunks"
    )["addresses"]:
        addresses += page
    return addresses
