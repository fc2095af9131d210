import subprocess

from harness.devnet import fetch_node_page, run_devnet
from harness.programs import build_command, run_json_command, wait_until


def run_node_command(name, node):
    command = build_command("larkspur-node", name, "--data-dir", node["data_dir"])
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    return result.returncode, result.stdout + result.stderr


def is_log_deducted(node):
    status = fetch_node_page(node["status_url"], "/status")
    return 0 < status["log_bytes"] == status["configured_capacity_bytes"] - status["capacity_bytes"]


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
        wait_until(lambda: is_log_deducted(replica), 60, "the log counts toward the capacity")

        revocation = build_command(
            *("larkspur-ledger", "--dir", devnet.directory / "ledger"),
            *("revoke-node", replica["node_id"]),
        )
        remedy = f"replica remove {replica['endpoint']}"
        assert remedy in run_json_command(revocation).output["error"]["message"]
        forced = run_json_command([*revocation, "--force"])
        assert forced.output["is_revoked"]
        assert remedy in forced.stderr
