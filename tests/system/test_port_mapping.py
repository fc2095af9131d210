"""A node behind a real NAT router with miniupnpd, in network namespaces with no outside route.

miniupnpd refuses reserved external addresses, so the isolated internet uses 11.0.0.0/8.
"""

import subprocess
from contextlib import ExitStack, contextmanager

import pytest

from harness.footage import MIB, write_random_file
from harness.node_process import NodeProcess
from harness.programs import build_command, run_json_command, wait_until

PUBLIC_NODE_COUNT = 5
ROUTER_ADDRESS = "11.1.0.2"

ROUTER_RULES = """
table inet filter {
  chain miniupnpd {}
  chain prerouting_miniupnpd {}
  chain postrouting_miniupnpd {}
  chain input { type filter hook input priority 0; iifname wan ct state new reject; }
  chain prerouting { type nat hook prerouting priority -100; jump prerouting_miniupnpd; }
  chain postrouting { type nat hook postrouting priority 100; oifname wan masquerade; }
}
"""

ROUTER_CONFIGURATION = """
ext_ifname=wan
listening_ip=lan
enable_natpmp={nat_pmp}
enable_upnp={upnp}
secure_mode=yes
uuid=2b0a6f0e-7f55-4f7e-9d1c-5d4e6a1b2c3d
upnp_table_name=filter
upnp_nat_table_name=filter
allow 1024-65535 192.168.7.0/24 1024-65535
"""


@contextmanager
def run_process(command, **options):
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.kill()


class Namespace:
    """A network namespace that lives as long as its one idle process."""

    def __init__(self, stack):
        command = ["unshare", "--net", "sh", "-c", "ip link set lo up && echo ready && exec cat"]
        holder = stack.enter_context(
            run_process(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        )
        if not holder.stdout.readline():
            pytest.skip("creating a network namespace needs root")
        self.pid = holder.pid
        self.launcher = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]

    def run_script(self, script):
        return subprocess.check_output([*self.launcher, "sh", "-ec", script], text=True)

    def run_program(self, *arguments):
        return run_json_command([*self.launcher, *build_command(*arguments)]).require_success()


class PublicNetwork:
    """A ledger and nodes in subnets of their own, with the parameters of a public network."""

    def __init__(self, stack, directory):
        self.directory = directory
        self.internet = internet = Namespace(stack)
        internet.run_script("ip address add 11.0.0.1/16 dev lo")
        ledger = ("larkspur-ledger", "--dir", directory / "ledger")
        bootstrap = [f"--bootstrap=11.0.{index}.1:7400" for index in (1, 2, 3)]
        internet.run_program(*ledger, "init", "--endpoint", "11.0.0.1:7000", *bootstrap)
        serve = build_command(*ledger, "serve", "--listen", "11.0.0.1:7000")
        stack.enter_context(run_process([*internet.launcher, *serve]))
        self.token = internet.run_program(*ledger, "invite", "--uses", 20)["tokens"][0]
        self.network_file = directory / "ledger/network.json"
        client = ("larkspur", "--home", directory / "home")
        self.account = internet.run_program(*client, "init", "--network", self.network_file)[
            "account"
        ]
        internet.run_program(*ledger, "deposit", self.account, 10**6, "--reference", "test")

        nodes = [
            stack.enter_context(self.start_node(internet, f"node-{index}", f"11.0.{index}.1:7400"))
            for index in range(1, PUBLIC_NODE_COUNT + 1)
        ]
        for node in nodes:
            node.wait_for_state("active")
        internet.run_program(*client, "put", write_random_file(directory / "clip", 3 * MIB))

    def start_node(self, namespace, name, listen="0.0.0.0:7400"):
        settings = {
            "data_dir": self.directory / name,
            "network": self.network_file,
            "capacity": "1G",
            "listen": listen,
            "invite": self.token,
            "payout_account": self.account,
        }
        node = NodeProcess(settings, self.directory / f"{name}.log", namespace.launcher)
        node.start()
        return node


@pytest.fixture
def stack():
    with ExitStack() as exit_stack:
        yield exit_stack


@pytest.fixture
def network(stack, tmp_path):
    return PublicNetwork(stack, tmp_path)


@pytest.fixture
def router(stack, network):
    namespace = Namespace(stack)
    network.internet.run_script(f"""
        ip link add link0 type veth peer name wan netns {namespace.pid}
        ip address add 11.1.0.1/24 dev link0; ip link set link0 up""")
    namespace.run_script(f"""
        ip address add {ROUTER_ADDRESS}/24 dev wan; ip link set wan up
        ip route add default via 11.1.0.1
        sysctl -qw net.ipv4.ip_forward=1
        echo '{ROUTER_RULES}' | nft -f -""")
    return namespace


@pytest.fixture
def home(stack, router):
    namespace = Namespace(stack)
    router.run_script(f"""
        ip link add lan type veth peer name eth0 netns {namespace.pid}
        ip address add 192.168.7.1/24 dev lan; ip link set lan up""")
    namespace.run_script("""
        ip address add 192.168.7.2/24 dev eth0; ip link set eth0 up
        ip route add default via 192.168.7.1""")
    return namespace


def start_miniupnpd(stack, router, directory, protocol):
    path = directory / "miniupnpd.conf"
    nat_pmp, upnp = ("yes", "no") if protocol == "NAT-PMP" else ("no", "yes")
    path.write_text(ROUTER_CONFIGURATION.format(nat_pmp=nat_pmp, upnp=upnp))
    command = ["/usr/sbin/miniupnpd", "-d", "-f", path, "-P", directory / "miniupnpd.pid"]
    log = stack.enter_context((directory / "miniupnpd.log").open("wb"))
    stack.enter_context(run_process([*router.launcher, *command], stderr=log))
    wait_until(lambda: router.run_script("ss -Hlnu"), 30, "miniupnpd listens")


@pytest.mark.parametrize("protocol", ["NAT-PMP", "UPnP"])
def test_node_maps_its_port_and_holds_chunks(stack, network, router, home, tmp_path, protocol):
    start_miniupnpd(stack, router, tmp_path, protocol)
    node = stack.enter_context(network.start_node(home, "home-node"))
    status = node.wait_for_status(
        lambda status: status["state"] == "active" and status["stored_bytes"] >= 3 * MIB,
        "the node is admitted and holds the file",
    )
    assert status["endpoint"] == f"{ROUTER_ADDRESS}:7400"
    assert status["port_mapping"] == f"{protocol} mapped external port 7400"
    assert node.try_command("doctor").require_success()["is_reachable"]
    assert "192.168.7.2" in router.run_script("nft list ruleset")

    assert node.stop() == 0
    assert "192.168.7.2" not in router.run_script("nft list ruleset")


def test_node_without_port_mapping_is_unreachable(stack, network, home):
    node = stack.enter_context(network.start_node(home, "home-node"))
    assert node.wait_for_state("unreachable")["chunk_count"] == 0
    diagnosis = node.try_command("doctor").output
    reachability = next(item for item in diagnosis["checks"] if item["check"] == "reachability")
    assert reachability["verdict"] == "failed"
    assert "forward TCP port 7400" in reachability["message"]
    assert "earns nothing" in diagnosis["error"]["message"]
