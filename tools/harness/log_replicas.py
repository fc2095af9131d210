"""Log replicas that are no storage nodes, so that no fault of a node affects the quorum."""

from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

from harness.daemon import Daemon
from harness.ledger_proxy import LedgerProxy
from harness.programs import build_command

PROGRAM = "larkspur-log-replica"
PORTS = range(17420, 17425)
PROXY_PORTS = range(17425, 17430)


class LogReplicas:
    """Replicas on `ip`, for the ledger in `directory`/ledger. They end with `stack`."""

    def __init__(
        self, stack: ExitStack, directory: Path, ip: str, launcher: Sequence[str] = ()
    ) -> None:
        self._ip, self._named_ports = ip, PORTS
        self.replica_count = 3  # At most 5. Set it before the other calls.
        self.daemons: list[Daemon] = []
        self._stack, self._directory, self._launcher = stack, directory, launcher

    def add_delay(self, round_trip_s: float) -> list[LedgerProxy]:
        """Delays the replicas' responses. Call it before the ledger's first start."""
        self._named_ports = PROXY_PORTS
        proxies = [
            LedgerProxy((self._ip, PROXY_PORTS[index]), (self._ip, PORTS[index]))
            for index in range(self.replica_count)
        ]
        for proxy in proxies:
            proxy.reply_delay_s = round_trip_s
        return proxies

    def prepare_serve_arguments(self) -> list[str]:
        """Starts the replicas once, and returns the arguments of `serve` that name them."""
        # The programs of an earlier release have no log.
        if not Path(build_command(PROGRAM)[0]).exists():
            return []
        for index in range(len(self.daemons), self.replica_count):
            path = self._directory / f"replica{index}"
            command = build_command(
                *(PROGRAM, "--dir", path, "--listen", f"{self._ip}:{PORTS[index]}"),
                *("--network", self._directory / "ledger/network.json"),
            )
            self.daemons.append(Daemon([*self._launcher, *command], path.with_suffix(".log")))
            self._stack.callback(self.daemons[-1].kill)
        return [f"--replica={self._ip}:{port}" for port in self._named_ports[: self.replica_count]]
