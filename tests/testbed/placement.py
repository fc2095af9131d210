"""Assigns hosts, addresses and ports to processes."""

import ipaddress
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass

from testbed.errors import ScenarioError
from testbed.plan import Endpoint

SHAPED_NETWORK = ipaddress.IPv4Network("127.1.0.0/16")
LEDGER_PORT = 10000
LAST_PORT = 16383


@dataclass(frozen=True)
class Hosts:
    """The machines of a run. The ledger is on the first; `addresses` is empty for one machine."""

    addresses: tuple[str, ...] = ()
    client_host_count: int = 0
    """If positive, the ledger has the first host to itself, and the clients have the next ones."""

    def __post_init__(self) -> None:
        for address in self.addresses:
            ipaddress.IPv4Address(address)
        if not self.node_indexes:
            raise ScenarioError(
                f"{self.client_host_count} client hosts and the ledger's host leave none of "
                f"{len(self.addresses)} hosts for nodes"
            )

    @property
    def node_indexes(self) -> range:
        first_index = self.client_host_count + 1 if self.client_host_count else 0
        return range(first_index, max(1, len(self.addresses)))

    @property
    def client_indexes(self) -> range:
        return range(1, self.client_host_count + 1) or self.node_indexes


class AddressAllocator:
    def __init__(self, hosts: Hosts, subnet_count: int | None) -> None:
        self._hosts = hosts
        self._shaped_addresses = _generate_addresses(subnet_count)
        self._port_counts: Counter[int] = Counter()

    def allocate_address(self, host: int) -> str:
        if self._hosts.addresses:
            return self._hosts.addresses[host]
        return str(next(self._shaped_addresses))

    def allocate_port(self, host: int) -> int:
        self._port_counts[host] += 1
        port = LEDGER_PORT + self._port_counts[host]
        if port > LAST_PORT:
            raise ScenarioError(f"host {host} needs ports above {LAST_PORT}; use more hosts")
        return port

    def allocate_endpoint(self, host: int) -> Endpoint:
        return Endpoint(self.allocate_address(host), self.allocate_port(host))

    def allocate_wrong_endpoint(self, host: int, listen: Endpoint) -> Endpoint:
        """Returns an endpoint without a listener: another address or, on a shared one, port."""
        if self._hosts.addresses:
            return self.allocate_endpoint(host)
        return Endpoint(self.allocate_address(host), listen.port)


def _generate_addresses(subnet_count: int | None) -> Iterator[ipaddress.IPv4Address]:
    """Returns consecutive addresses or, with `subnet_count`, one of each /24 in turn."""
    if subnet_count is None:
        return SHAPED_NETWORK.hosts()
    subnets = list(SHAPED_NETWORK.subnets(new_prefix=24))[:subnet_count]
    return (subnet[number] for number in range(1, 255) for subnet in subnets)
