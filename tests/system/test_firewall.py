import subprocess

import pytest

from harness.devnet import fetch_node_page, run_devnet
from harness.programs import build_command, wait_until

ADDRESS = "127.254.0.1"
STATUS_URL = f"http://{ADDRESS}:7001"


@pytest.mark.parametrize(
    ("verdict", "cause"), [("drop", "dropped"), ("reject with tcp reset", "rejected")]
)
def test_firewalled_node_without_relays_is_unreachable_and_in_no_table(
    network_namespace, tmp_path, verdict, cause
):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    rule = f"ip daddr {ADDRESS} tcp dport 7000 {verdict}"
    table = f"table ip test {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"
    subprocess.run(["nft", table], check=True)

    with run_devnet(tmp_path / "net", 6, relayed_nodes="off") as devnet:
        command = build_command(
            "larkspur-node",
            *("--data-dir", tmp_path / "firewalled", "--network", devnet.network_file),
            *("--listen", f"{ADDRESS}:7000", "--status-listen", f"{ADDRESS}:7001"),
            *("--capacity", "1T", "--invite", devnet.run_ledger_command("invite")["tokens"][0]),
            *("--payout-account", devnet.client.run_command("wallet", "balance")["account"]),
        )
        nodes = devnet.list_nodes()
        honest_ids = {node["node_id"] for node in nodes}

        def fetch_final_status():
            for node in nodes:
                peers = fetch_node_page(node["status_url"], "/peers")["peers"]
                assert {peer["node_id"] for peer in peers} == honest_ids - {node["node_id"]}
            try:
                status = fetch_node_page(STATUS_URL, "/status")
            except OSError:
                return None
            return status if status["state"] != "probing" else None

        with subprocess.Popen(command) as process:
            try:
                status = wait_until(fetch_final_status, 120, "the self-check ends")
                assert fetch_final_status()
            finally:
                process.terminate()
        assert (status["state"], status["positions"]) == ("unreachable", [])
        assert cause in status["state_reason"]
