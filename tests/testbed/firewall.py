"""Undialable nodes and partitions, as one nftables table that matches only the run's traffic."""

import json
import threading
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import product

from testbed.errors import RunError
from testbed.placement import LAST_PORT, LEDGER_PORT, SHAPED_NETWORK
from testbed.plan import Endpoint
from testbed.scenario import Direction, Reachability
from testbed.system import run_program

SYN = "tcp flags & (syn | ack) == syn"
PORTS = f"{LEDGER_PORT}-{LAST_PORT}"
ADMINISTRATOR_GROUP_ID = 19999
"""Its commands have no address, and ask the bootstrap nodes when the ledger answers late."""
PUNCHED_PORTS = "tcp sport 32768-65535 tcp dport 32768-65535"
"""Both ends of a punched connection have ephemeral ports."""
SHAPED_PUNCH = f"ip saddr {SHAPED_NETWORK} ip daddr {SHAPED_NETWORK} {PUNCHED_PORTS}"


class Firewall:
    """Thread-safe. Reachability affects only new connections; a partition drops every packet."""

    def __init__(
        self,
        table_name: str,
        nat_timeout_s: int,
        is_shaped: bool,
        host_addresses: Sequence[str] = (),
    ) -> None:
        self._table = f"ip {table_name}"
        self._is_shaped = is_shaped
        self._host_addresses = host_addresses
        self._reachabilities: dict[Endpoint, Reachability] = {}
        self._partitions: dict[int, tuple[list[str], Direction]] = {}
        self._addresses_without_ledger: set[str] = set()
        self._silent_addresses: set[str] = set()
        self._lock = threading.Lock()
        definition = f"""
            table {self._table} {{
                set contacted {{
                    type ipv4_addr . ipv4_addr; size 2000000
                    flags dynamic, timeout; timeout {nat_timeout_s}s
                }}
                counter unbound_dials {{}}
                chain input {{ type filter hook input priority filter; }}
                chain output {{ type filter hook output priority filter; }}
            }}
        """
        run_program("nft", "-f", "-", stdin=definition)

    def close(self) -> None:
        run_program("nft", f"delete table {self._table}")

    def set_reachabilities(self, reachabilities: Mapping[Endpoint, Reachability]) -> None:
        with self._lock:
            self._reachabilities.update(reachabilities)
            self._replace_rules()

    def add_partition(self, index: int, addresses: list[str], direction: Direction) -> None:
        with self._lock:
            self._partitions[index] = (addresses, direction)
            self._replace_rules()

    def heal_partition(self, index: int) -> None:
        with self._lock:
            del self._partitions[index]
            self._replace_rules()

    def block_ledger(self, address: str) -> None:
        with self._lock:
            self._addresses_without_ledger.add(address)
            self._replace_rules()

    def silence_address(self, address: str) -> None:
        """Peers get no packet from `address` any more, not even the end of a connection."""
        with self._lock:
            if address not in self._silent_addresses:
                self._silent_addresses.add(address)
                self._replace_rules()

    def check_unbound_dials(self) -> None:
        if count := self.count_unbound_dials():
            raise RunError(f"{count} dials were reset because their sockets were not bound")

    def count_unbound_dials(self) -> int:
        listing = json.loads(run_program("nft", "-j", f"list counter {self._table} unbound_dials"))
        return int(listing["nftables"][-1]["counter"]["packets"])

    def _replace_rules(self) -> None:
        rules = [
            *self._list_partition_rules(),
            *self._list_punch_rules(),
            *self._list_reachability_rules(),
        ]
        lines = [f"flush table {self._table}", *(f"add rule {self._table} {r}" for r in rules)]
        run_program("nft", "-f", "-", stdin="\n".join(lines) + "\n")

    def _list_partition_rules(self) -> Iterator[str]:
        for address, port in product(self._silent_addresses, ("sport", "dport")):
            yield f"output ip saddr {address} tcp {port} {PORTS} drop"
        for address in self._silent_addresses:
            yield f"output ip saddr {address} {SHAPED_PUNCH} drop"
        for address in self._addresses_without_ledger:
            yield f"input ip saddr {address} tcp dport {LEDGER_PORT} drop"
        for addresses, direction in self._partitions.values():
            side = _format_set(addresses)
            matches = {
                "inbound": f"ip saddr != {side} ip daddr {side}",
                "outbound": f"ip saddr {side} ip daddr != {side}",
            }
            for name, match in matches.items():
                if direction in (name, "both"):
                    yield f"input {match} tcp dport {PORTS} drop"
                    yield f"input {match} tcp sport {PORTS} drop"
                    yield f"input {match} {SHAPED_PUNCH} drop"

    def _list_punch_rules(self) -> Iterator[str]:
        if not self._is_shaped and self._host_addresses:
            hosts = _format_set(self._host_addresses)
            yield f'input iif != "lo" ip saddr {hosts} {SYN} {PUNCHED_PORTS} drop'
        elif endpoints := self._find_endpoints("drop", "wrong-address"):
            addresses = _format_set(endpoint.address for endpoint in endpoints)
            # One SYN in either direction completes a simultaneous open.
            for key in ("saddr", "daddr"):
                yield f"input ip {key} {addresses} {SYN} {SHAPED_PUNCH} drop"

    def _list_reachability_rules(self) -> Iterator[str]:
        reject = "reject with tcp reset"
        if self._is_shaped:
            # A socket that is not bound to its process's address would bypass that address's link.
            node_endpoint = f"ip daddr {SHAPED_NETWORK} tcp dport != {LEDGER_PORT}"
            administrator = f'oif "lo" meta skgid {ADMINISTRATOR_GROUP_ID}'
            yield f"output {administrator} {SYN} {node_endpoint} {reject}"
            yield f'input iif "lo" {SYN} {node_endpoint} counter name unbound_dials {reject}'
        # Where nodes share an address, no node's contacts are known, and "nat" admits no one.
        if self._is_shaped and (nat_endpoints := self._find_endpoints("nat")):
            addresses = _format_set(endpoint.address for endpoint in nat_endpoints)
            yield f"output ip saddr {addresses} update @contacted {{ ip saddr . ip daddr }}"
            is_contacted = "ip daddr . ip saddr @contacted"
            yield f"input {SYN} {_match_destination(nat_endpoints)} {is_contacted} accept"
        if endpoints := self._find_endpoints("drop", "nat", "wrong-address"):
            yield f"input {SYN} {_match_destination(endpoints)} drop"
        if endpoints := self._find_endpoints("reject"):
            yield f"input {SYN} {_match_destination(endpoints)} {reject}"

    def _find_endpoints(self, *kinds: Reachability) -> list[Endpoint]:
        return [endpoint for endpoint, kind in self._reachabilities.items() if kind in kinds]


def _format_set(elements: Iterable[str]) -> str:
    return "{ " + ", ".join(elements) + " }"


def _match_destination(endpoints: Iterable[Endpoint]) -> str:
    return "ip daddr . tcp dport " + _format_set(f"{e.address} . {e.port}" for e in endpoints)
