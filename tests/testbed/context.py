"""What the parts of one host's runner share."""

from dataclasses import dataclass, field
from pathlib import Path

from testbed.dilation import DilatedClock
from testbed.firewall import Firewall
from testbed.host_network import ShapedProcess
from testbed.plan import Link, Plan, is_in_sample
from testbed.product import NETWORK_FILE_NAME, LedgerCommands
from testbed.recorder import Recorder
from testbed.shaper import Shaper


@dataclass(frozen=True)
class Paths:
    programs: Path
    tools: Path
    work: Path
    output: Path

    @property
    def ledger_directory(self) -> Path:
        return self.work / "data" / "ledger"

    @property
    def network_file(self) -> Path:
        return self.ledger_directory / NETWORK_FILE_NAME

    @property
    def ledger_commands(self) -> LedgerCommands:
        return LedgerCommands(self.programs, self.ledger_directory)


@dataclass(frozen=True)
class HostContext:
    plan: Plan
    paths: Paths
    recorder: Recorder
    firewall: Firewall
    shaper: Shaper | None
    shaped_processes: dict[str, ShapedProcess]
    """By name, on one of many hosts."""
    dilated_clock: DilatedClock | None = None
    saved_links: dict[str, str] = field(default_factory=dict)
    """The link of each saved upload, by the upload's name."""
    signer_ids: dict[str, set[str]] = field(default_factory=dict)
    """By sampled address of a saved upload: the nodes that signed its receipts."""

    def set_link(self, address: str, link: Link) -> None:
        if self.shaper:
            self.shaper.set_link(address, link)

    def get_group_id(self, name: str) -> int | None:
        """Returns the group in which a node or client must run for its link to apply."""
        return self.shaped_processes[name].group_id if name in self.shaped_processes else None

    def is_sampled_address(self, address: str) -> bool:
        return is_in_sample(address, self.plan.scenario.sampling.address_fraction)
