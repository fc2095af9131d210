import os
import shutil
import signal

import pytest

from harness.devnet import Devnet, run_devnet
from harness.footage import MIB, write_random_file
from harness.programs import build_command, run_json_command, run_program, wait_until


def kill_node(devnet, index):
    os.kill(devnet.list_nodes()[index]["pid"], signal.SIGKILL)
    wait_until(lambda: devnet.list_nodes()[index]["state"] == "down", 30, "the node is down")


def test_up_restarts_what_is_down_and_keeps_the_data(tmp_path):
    source = write_random_file(tmp_path / "clip.raw", 3 * MIB)
    with run_devnet(tmp_path / "net", 5) as devnet:
        link = devnet.client.run_command("put", source)["link"]
        balance = devnet.client.get_balance()
        before = devnet.list_nodes()
        kill_node(devnet, 4)

        after = devnet.run_command("add", "--nodes", 2)["nodes"]
        assert [node["state"] for node in after[4:]] == ["down", "active", "active"]
        after = devnet.run_command("up")["nodes"]
        assert [node["pid"] for node in after[:4]] == [node["pid"] for node in before[:4]]

        assert {node["pid"] for node in devnet.run_command("down")["nodes"]} == {None}
        after = devnet.run_command("up")["nodes"]
        assert [node["node_id"] for node in after[:5]] == [node["node_id"] for node in before]
        devnet.client.run_command("get", link, tmp_path / "copy")
        assert (tmp_path / "copy").read_bytes() == source.read_bytes()
        assert devnet.client.get_balance() == balance


def test_up_accepts_a_node_that_has_left(tmp_path):
    with run_devnet(tmp_path / "net", 6) as devnet:
        run_program("larkspur-node", "leave", "--data-dir", devnet.list_nodes()[5]["data_dir"])
        devnet.run_command("down")
        states = [node["state"] for node in devnet.run_command("up", "--timeout", 60)["nodes"]]
        assert states == ["active"] * 5 + ["leaving"]


def test_up_works_after_a_publication(tmp_path):
    with run_devnet(tmp_path / "net", 5) as devnet:
        devnet.run_ledger_command("publish", "--param", "price_floor=200")
        devnet.client.run_command("put", "-", stdin=b"clip")
        devnet.run_command("down")
        assert {node["state"] for node in devnet.run_command("up")["nodes"]} == {"active"}


def test_up_never_gives_a_node_another_identity(tmp_path):
    with run_devnet(tmp_path / "net", 5) as devnet:
        before = devnet.list_nodes()
        kill_node(devnet, 4)
        shutil.rmtree(before[4]["data_dir"])
        after = devnet.run_command("up")["nodes"]
        assert [node["node_id"] for node in after] == [node["node_id"] for node in before]

        kill_node(devnet, 4)
        shutil.copy(devnet.directory / "node-1/identity.json", before[4]["data_dir"])
        command = build_command("larkspur", "devnet", "up", "--dir", devnet.directory)
        assert "the node_id setting" in run_json_command(command).output["error"]["message"]


def test_up_refuses_bad_options_and_a_directory_with_other_files(tmp_path):
    def try_up(directory, *options):
        command = build_command("larkspur", "devnet", "up", "--dir", directory, *options)
        return run_json_command(command)

    (tmp_path / "clip.raw").touch()
    assert try_up(tmp_path).get_error_code() == "already_exists"
    assert try_up(tmp_path / "net", "--nodes", 2).exit_status == 2
    assert try_up(tmp_path / "net", "--param", "group_size=many").exit_status == 2
    assert not (tmp_path / "net").exists()


@pytest.mark.parametrize("is_new_network", [True, False])
def test_standby_ledger_replaces_the_first(tmp_path, is_new_network):
    devnet = Devnet(tmp_path / "net")
    try:
        if not is_new_network:
            devnet.run_command("up", "--nodes", 7)
        status = devnet.run_command("up", "--nodes", 7, "--standby-ledgers", 2)
        assert [bool(standby["pid"]) for standby in status["standby_ledgers"]] == [True, True]
        assert devnet.run_ledger_command("status")["current_replica_count"] == 5
        paid_amount = devnet.client.run_command("put", "-", stdin=b"first")["paid_amount"]

        os.kill(status["ledger"]["pid"], signal.SIGKILL)
        paid_amount += devnet.client.run_command("put", "-", stdin=b"second")["paid_amount"]
        assert devnet.client.get_balance() == 10**9 - paid_amount
        assert devnet.run_ledger_command("status")["log_state"] == "writing"

        assert devnet.run_command("up")["ledger"]["pid"]
        assert devnet.client.get_balance() == 10**9 - paid_amount
    finally:
        status = devnet.run_command("down")
    assert [standby["pid"] for standby in status["standby_ledgers"]] == [None, None]
