"""Log replicas that are no storage nodes, so that no fault of a node affects the quorum."""

from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

from harness.daemon import Daemon
from harness.programs import build_command

PROGRAM = "larkspur-log-replica"
PORTS = (17420, 17421, 17422)


class LogReplicas:
    """Three replicas on `ip`, for the ledger in `directory`/ledger. They end with `stack`."""

    def __init__(
        self, stack: ExitStack, directory: Path, ip: str, launcher: Sequence[str] = ()
    ) -> None:
        self.endpoints = [f"{ip}:{port}" for port in PORTS]
        self.daemons: list[Daemon] = []
        self._stack, self._directory, self._launcher = stack, directory, launcher

    def prepare_serve_arguments(self) -> list[str]:
        """Starts the replicas once, and returns the arguments of `serve` that name them."""
        # The programs of an earlier release have no log.
        if not Path(build_command(PROGRAM)[0]).exists():
            return []
        for index in range(len(self.daemons), len(self.endpoints)):
            path = self._directory / f"replica{index}"
            command = build_command(
                *(PROGRAM, "--dir", path, "--listen", self.endpoints[index]),
                *("--network", self._directory / "ledger/network.json"),
            )
            self.daemons.append(Daemon([*self._launcher, *command], path.with_suffix(".log")))
            self._stack.callback(self.daemons[-1].kill)
        return [f"--replica={endpoint}" for endpoint in self.endpoints]
