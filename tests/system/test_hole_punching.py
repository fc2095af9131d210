"""Clients and nodes behind real NAT routers that drop, reject or randomize, 40 ms apart."""

import itertools
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from harness.footage import MIB, write_random_file
from harness.namespaces import PublicNetwork

pytestmark = pytest.mark.slow

DELAY_S = 0.01
CLIP_SIZE = 24 * MIB
ROUTERS = {
    "dropping": ("masquerade", "drop"),
    "rejecting": ("masquerade", "meta l4proto tcp reject with tcp reset"),
    "unfiltered": ("masquerade", "accept"),
    "randomizing": ("masquerade fully-random", "drop"),
}


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    """The dialable nodes have a 64th of the weight, so each relayed node holds most chunks."""
    with ExitStack() as stack:
        directory = tmp_path_factory.mktemp("punch")
        network = PublicNetwork(stack, directory, {"upload_limit": "2M"})
        indexes = itertools.count(1)

        def add_home(kind):
            router = network.internet.add_child(f"11.{next(indexes)}.0", DELAY_S)
            return router.add_home(*ROUTERS[kind])

        nodes = [
            (kind, network.start_node(add_home(kind), f"{kind}-{index}", positions=64))
            for kind, index in itertools.product(ROUTERS, range(2))
        ]
        for _, node in nodes:
            node.wait_for_state("active")
        clip = write_random_file(directory / "clip", CLIP_SIZE)
        link = network.run_client_command(add_home("dropping"), "put", clip, "--verify")["link"]
        yield SimpleNamespace(network=network, nodes=nodes, add_home=add_home, clip=clip, link=link)


def count_punches(world):
    counts = dict.fromkeys(ROUTERS, 0)
    for kind, node in world.nodes:
        counts[kind] += node.try_command("status").output["punched_connection_count"]
    return counts


@pytest.mark.parametrize("client_kind", ROUTERS)
def test_read_punches_holes_unless_a_router_randomizes_ports(world, client_kind, tmp_path):
    old_counts = count_punches(world)
    home, copy = world.add_home(client_kind), tmp_path / "copy"
    world.network.run_client_command(home, "get", world.link, copy)
    assert copy.read_bytes() == world.clip.read_bytes()
    punched_kinds = {
        kind for kind, count in count_punches(world).items() if count > old_counts[kind]
    }
    assert punched_kinds == {kind for kind in ROUTERS if "randomizing" not in (kind, client_kind)}


def test_punched_nodes_stay_relayed(world):
    for _, node in world.nodes:
        assert node.try_command("status").output["reachability"] == "relayed"
