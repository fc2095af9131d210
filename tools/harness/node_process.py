"""A larkspur-node process that a test starts with options of its own."""

import subprocess
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from types import TracebackType

from harness.devnet import Devnet
from harness.programs import Json, Outcome, build_command, run_json_command, wait_until

STATE_TIMEOUT_S = 120


@dataclass(eq=False)
class NodeProcess:
    """`settings` has the keys of the TOML file. `launcher` precedes each command line."""

    settings: dict[str, object]
    log_path: Path
    launcher: Sequence[str] = ()
    process: subprocess.Popen[bytes] | None = field(default=None, init=False)

    def __enter__(self) -> "NodeProcess":
        return self

    def __exit__(self, *_: type[BaseException] | BaseException | TracebackType | None) -> None:
        self.kill()

    @property
    def data_directory(self) -> Path:
        return Path(str(self.settings["data_dir"]))

    @property
    def status_url(self) -> str:
        return (self.data_directory / "status-url").read_text()

    def build_command(self, *arguments: object) -> list[str]:
        flags = [f"--{key.replace('_', '-')}={value}" for key, value in self.settings.items()]
        return [*self.launcher, *build_command("larkspur-node", *arguments, *flags)]

    def try_command(self, *arguments: object) -> Outcome:
        return run_json_command(self.build_command(*arguments))

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def start(self) -> None:
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(self.build_command(), stdout=log, stderr=log)

    def stop(self) -> int:
        """Sends SIGTERM and returns the exit status."""
        assert self.process
        self.process.terminate()
        return self.process.wait(timeout=30)

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()

    def wait_for_status(self, predicate: Callable[[Json], object], description: str) -> Json:
        def get_matching_status() -> Json:
            if not self.process or self.process.poll() is not None:
                raise RuntimeError(f"the node is not running:\n{self.log_path.read_text()}")
            outcome = self.try_command("status")
            return outcome.output if outcome.exit_status == 0 and predicate(outcome.output) else {}

        return wait_until(get_matching_status, STATE_TIMEOUT_S, f"{description}: {self.log_path}")

    def wait_for_state(self, state: str) -> Json:
        return self.wait_for_status(lambda status: status["state"] == state, f"state {state}")


def prepare_extra_node(devnet: Devnet, directory: Path) -> NodeProcess:
    """Returns a node, not yet started, with a single-use invitation and an address of its own."""
    subnet = devnet.run_command("status")["ledger"]["endpoint"].rsplit(".", 2)[0]
    settings = {
        "data_dir": directory / "data",
        "network": devnet.network_file,
        "capacity": "1G",
        "listen": f"{subnet}.254.1:0",
        "status_listen": "127.0.0.1:0",
        "invite": devnet.run_ledger_command("invite")["tokens"][0],
        "payout_account": devnet.client.run_command("wallet", "balance")["account"],
    }
    return NodeProcess(settings, directory / "node.log")
