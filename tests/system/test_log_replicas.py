import subprocess

from harness.devnet import run_devnet
from harness.ledger import create_ledger_network
from harness.programs import build_command, run_json_command, wait_until


def run_node_command(name, node):
    command = build_command("larkspur-node", name, "--data-dir", node["data_dir"])
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    return result.returncode, result.stdout + result.stderr


def test_log_counts_toward_capacity(tmp_path):
    with create_ledger_network(tmp_path) as network:
        network.replica_node_count = 3
        network.start_ledgers()
        network.add_nodes(3, capacity="1G")

        def is_log_deducted():
            status = network.fetch_node_status(0)
            deduction = status["configured_capacity_bytes"] - status["capacity_bytes"]
            return 0 < status["log_bytes"] == deduction

        wait_until(is_log_deducted, 60, "the log counts toward the capacity")


def test_replicas_alone_confirm_no_payout(tmp_path):
    with create_ledger_network(tmp_path) as network:
        network.replica_node_count = 3
        network.start_ledgers()
        network.add_nodes(6)
        for node in network.nodes[3:]:
            node.kill()
        command = ("payout", "--reference", "january", "--timeout", "3s")
        assert "only 0 of 3" in network.try_command(*command).output["error"]["message"]
        network.run_command(*command, "--ignore-absent-nodes")


def test_commands_tell_a_replica_from_other_nodes(tmp_path):
    with run_devnet(tmp_path / "net", 7) as devnet:
        nodes = devnet.list_nodes()
        replicas = devnet.run_ledger_command("replica", "list")["replicas"]
        assert [row["address"] for row in replicas] == [node["endpoint"] for node in nodes[:5]]
        replica, other = nodes[4:6]
        assert "log replica" in run_node_command("doctor", replica)[1]
        assert "log replica" not in run_node_command("doctor", other)[1]

        exit_status, text = run_node_command("leave", replica)
        assert exit_status == 75
        assert "keep this node running" in text
        assert "safe to switch it off" not in text
        exit_status, text = run_node_command("leave", other)
        assert exit_status == 0
        assert "safe to switch it off" in text

        revocation = build_command(
            *("larkspur-ledger", "--dir", devnet.directory / "ledger"),
            *("revoke-node", replica["node_id"]),
        )
        remedy = f"replica remove {replica['endpoint']}"
        assert remedy in run_json_command(revocation).output["error"]["message"]
        forced = run_json_command([*revocation, "--force"])
        assert forced.output["is_revoked"]
        assert remedy in forced.stderr
