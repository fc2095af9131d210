import subprocess

from harness.devnet import run_devnet
from harness.programs import build_command


def test_leave_tells_only_a_replica_to_keep_running(tmp_path):
    with run_devnet(tmp_path / "net", 7) as devnet:
        nodes = devnet.list_nodes()
        replicas = devnet.run_ledger_command("replica", "list")["replicas"]
        assert [row["address"] for row in replicas] == [node["endpoint"] for node in nodes[:5]]
        replica_text, other_text = (
            subprocess.check_output(
                build_command("larkspur-node", "leave", "--data-dir", node["data_dir"]), text=True
            )
            for node in nodes[4:6]
        )
    assert "keep this node running" in replica_text
    assert "safe to switch it off" not in replica_text
    assert "safe to switch it off" in other_text
