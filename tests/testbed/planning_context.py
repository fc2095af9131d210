"""The state that the planners of nodes, workload and faults share."""

from random import Random

from testbed.errors import ScenarioError
from testbed.placement import AddressAllocator, Hosts
from testbed.plan import Link
from testbed.scenario import Scenario


class PlanningContext:
    def __init__(self, scenario: Scenario, hosts: Hosts) -> None:
        self.scenario = scenario
        self.hosts = hosts
        self.allocator = AddressAllocator(hosts, scenario.network.subnet_count)

    def create_random(self, purpose: str) -> Random:
        """Each purpose has its own sequence, so that editing one part of a file keeps the rest."""
        return Random(f"{self.scenario.seed}/{purpose}")

    def draw_secret_key(self, process_name: str) -> str:
        return self.create_random(f"secret_key/{process_name}").randbytes(32).hex()

    def draw_link(self, name: str, random: Random) -> Link:
        if name not in self.scenario.links:
            raise ScenarioError(f"link {name!r} is not one of {', '.join(self.scenario.links)}")
        link_class = self.scenario.links[name]
        return Link(
            up_mbit=link_class.up_mbit.draw_value(random),
            down_mbit=link_class.down_mbit.draw_value(random),
            latency_ms=link_class.latency_ms.draw_value(random),
            jitter_ms=link_class.jitter_ms.draw_value(random),
            loss_percent=link_class.loss_percent.draw_value(random),
            queue_ms=link_class.queue_ms,
            fair_queueing=link_class.fair_queueing,
            nat_entry_count=link_class.nat_entry_count,
        )
