"""Log replicas that are no storage nodes, so that no fault of a node affects the quorum."""

from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

from harness.daemon import Daemon
from harness.ledger_proxy import LedgerProxy
from harness.programs import build_command

PROGRAM = "larkspur-log-replica"
PORTS = (17420, 17421, 17422)
PROXY_PORTS = (17425, 17426, 17427)


class LogReplicas:
    """Three replicas on `ip`, for the ledger in `directory`/ledger. They end with `stack`."""

    def __init__(
        self, stack: ExitStack, directory: Path, ip: str, launcher: Sequence[str] = ()
    ) -> None:
        self._ip, self._named_ports = ip, PORTS
        self.daemons: list[Daemon] = []
        self._stack, self._directory, self._launcher = stack, directory, launcher

    def add_delay(self, round_trip_s: float) -> None:
        """Delays the replicas' responses. Call it before the ledger's first start."""
        self._named_ports = PROXY_PORTS
        for proxy_port, port in zip(PROXY_PORTS, PORTS, strict=True):
            LedgerProxy((self._ip, proxy_port), (self._ip, port)).reply_delay_s = round_trip_s

    def prepare_serve_arguments(self) -> list[str]:
        """Starts the replicas once, and returns the arguments of `serve` that name them."""
        # The programs of an earlier release have no log.
        if not Path(build_command(PROGRAM)[0]).exists():
            return []
        for index in range(len(self.daemons), len(PORTS)):
            path = self._directory / f"replica{index}"
            command = build_command(
                *(PROGRAM, "--dir", path, "--listen", f"{self._ip}:{PORTS[index]}"),
                *("--network", self._directory / "ledger/network.json"),
            )
            self.daemons.append(Daemon([*self._launcher, *command], path.with_suffix(".log")))
            self._stack.callback(self.daemons[-1].kill)
        return [f"--replica={self._ip}:{port}" for port in self._named_ports]
