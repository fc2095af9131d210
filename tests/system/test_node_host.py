"""A node on a machine whose disk, name server, terminal or other users get in its way."""

import contextlib
import http.client
import signal
import socket
import subprocess
import time
from urllib.parse import urlsplit

import psutil
import pytest

from harness.devnet import fetch_node_page, list_stored_addresses
from harness.footage import MIB, write_random_file
from harness.ledger import create_ledger_network
from harness.node_process import NodeProcess
from harness.programs import wait_until
from harness.wire import create_tls_context, fetch_chunk, open_connection


@pytest.fixture(scope="module")
def link(devnet, tmp_path_factory):
    source = write_random_file(tmp_path_factory.mktemp("source") / "clip", 16 * MIB)
    return devnet.client.run_command("put", source)["link"]


@contextlib.contextmanager
def mount_directory(mount_point, *arguments):
    mount_point.mkdir(exist_ok=True)
    if subprocess.run(["mount", *arguments, mount_point]).returncode != 0:
        pytest.skip("mounting a file system needs root")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=True)


def test_unmounted_disk_loses_no_chunk(devnet, link, node, tmp_path):
    disk = tmp_path / "disk"
    disk.mkdir()
    with mount_directory(node.data_directory, "--bind", disk):
        node.start()
        endpoint = node.wait_for_state("active")["endpoint"]
        addresses = wait_until(lambda: list_stored_addresses(node.status_url), 60, "chunks")
    context = create_tls_context(tmp_path / "reader.pem")
    with open_connection(context, devnet.network_file, endpoint) as connection:
        assert all(fetch_chunk(connection, *request) for request in enumerate(addresses))
    assert node.stop() == 0
    assert not list(node.data_directory.iterdir())

    with mount_directory(node.data_directory, "--bind", disk):
        node.start()
        node.wait_for_status(bool, "a status")
        assert set(list_stored_addresses(node.status_url)) >= set(addresses)


def test_doctor_fails_while_the_disk_has_failed(devnet, node, tmp_path):
    node.start()
    node.wait_for_state("active")
    (node.data_directory / "chunks").rename(tmp_path / "moved")
    devnet.client.run_command("put", write_random_file(tmp_path / "clip", 16 * MIB))
    node.wait_for_state("syncing")
    outcome = node.try_command("doctor")
    assert outcome.exit_status != 0
    assert "the disk has failed" in outcome.output["error"]["message"]


def test_lack_of_memory_violates_no_invariant(node):
    messages = [
        subprocess.run(
            ["prlimit", "--core=0", f"--data={limit_kib * 1024}", *node.build_command()],
            capture_output=True,
            timeout=60,
        ).stderr
        for limit_kib in range(800, 3000, 20)
    ]
    assert not [message for message in messages if b"invariant violated" in message]
    assert b"resource_exhausted" in messages[-1]


def test_unsuitable_file_system_does_not_use_the_invitation(node, tmp_path):
    init = ("init", "--config", tmp_path / "node.toml")
    # Like exFAT, ramfs cannot punch holes.
    with mount_directory(node.data_directory, "-t", "ramfs", "ramfs"):
        assert "use ext4" in node.try_command(*init).output["error"]["message"]
    node.try_command(*init).require_success()


def test_init_refuses_another_payout_account(devnet, client, node, tmp_path):
    init = ("init", "--config", tmp_path / "node.toml")
    account = node.settings["payout_account"]
    node_id = node.try_command(*init).require_success()["node_id"]
    node.try_command(*init).require_success()
    node.settings["payout_account"] = client.get_account()
    outcome = node.try_command(*init)
    assert outcome.exit_status == 2
    assert account in outcome.output["error"]["message"]
    devnet.run_ledger_command("set-payout-account", node_id, client.get_account())
    node.try_command(*init).require_success()


def test_node_survives_sighup_and_keeps_its_history(node):
    node.start()
    node.wait_for_state("active")
    node.process.send_signal(signal.SIGHUP)
    sent_bytes = node.wait_for_state("active")["sent_bytes"]
    assert node.stop() == 0
    stop_time_s = int(time.time())
    wait_until(lambda: time.time() > stop_time_s + 1, 5, "the next second")
    node.start()
    node.wait_for_status(bool, "a status")
    samples = fetch_node_page(node.status_url, "/history")["samples"]
    saved_samples = [sample for sample in samples if sample["unix_time_s"] <= stop_time_s]
    assert saved_samples[-1]["sent_bytes"] >= sent_bytes > 0


def test_disk_below_the_capacity_is_reported(node):
    node.settings["capacity"] = "900T"
    node.start()
    node.wait_for_status(bool, "a status")
    assert "less than the capacity of 900" in node.log_path.read_text()
    text = subprocess.check_output(node.build_command("status"), text=True)
    assert "no room for the configured 900" in text


def test_dashboard_checks_the_host_and_bounds_the_header(node):
    node.start()
    node.wait_for_state("active")
    url = urlsplit(node.status_url)

    def get_status_code(host):
        with contextlib.closing(http.client.HTTPConnection(url.netloc, timeout=30)) as connection:
            connection.request("GET", "/status", headers={"Host": host})
            return connection.getresponse().status

    assert [get_status_code(host) for host in ("localhost", "nas.example")] == [200, 403]
    process = psutil.Process(node.process.pid)
    initial_size = process.memory_info().rss
    with socket.create_connection((url.hostname, url.port)) as connection:
        with contextlib.suppress(ConnectionError):
            connection.sendall(b"GET / HTTP/1.1\r\n" + b"A: value\r\n" * 4 * MIB)
        assert process.memory_info().rss < initial_size + 30 * MIB

    node.stop()
    node.settings |= {"status_hosts": "other, nas.example", "status_listen": url.netloc}
    node.start()
    node.wait_for_status(bool, "a status")
    assert get_status_code("nas.example:7380") == 200


def test_pasted_invitation_works_and_leaves_the_process_list(node):
    token = node.settings["invite"]
    node.settings["invite"] = f"<{token}>.\u00a0"
    node.start()
    node.wait_for_status(bool, "a status")
    assert token not in " ".join(psutil.Process(node.process.pid).cmdline())


def test_node_starts_before_its_advertised_name_resolves(node, tmp_path):
    if subprocess.run(["unshare", "--mount", "true"]).returncode != 0:
        pytest.skip("a mount namespace needs root")
    address = node.settings["listen"].split(":")[0]
    node.settings |= {"listen": f"{address}:7400", "advertise": "node.example:7400"}
    (tmp_path / "nsswitch.conf").write_text("hosts: files\n")
    (tmp_path / "hosts").touch()
    script = (
        'for name in nsswitch.conf hosts; do mount --bind "$0/$name" /etc/$name; done; exec "$@"'
    )
    node.launcher = ("unshare", "--mount", "sh", "-ec", script, str(tmp_path))
    node.start()
    node.wait_for_state("active")
    assert "cannot resolve host 'node.example'" in node.log_path.read_text()
    (tmp_path / "hosts").write_text(f"{address}0 node.example\n")
    node.wait_for_status(lambda status: f"{address}0:7400" in str(status), "the name applies")


def test_monthly_traffic_survives_a_restart_and_limits_the_positions(link, node):
    node.settings["monthly_traffic_limit"] = "512G"
    node.start()
    status = node.wait_for_state("active")
    assert status["position_count"] + status["syncing_position_count"] == 8
    node.stop()
    node.start()
    monthly_bytes = node.wait_for_status(bool, "a status")["monthly_traffic_bytes"]
    assert monthly_bytes > status["received_bytes"] > MIB


def test_registration_measures_the_uplink(tmp_path):
    with create_ledger_network(tmp_path, failure_domain="subnet") as network:
        network.start_ledgers()
        settings = {
            "data_dir": tmp_path / "data",
            "network": network.network_file,
            "capacity": "1G",
            "listen": "127.0.0.1:0",
            "status_listen": "127.0.0.1:0",
            "invite": network.run_command("invite")["tokens"][0],
            "payout_account": network.create_client("operator").get_account(),
        }
        with NodeProcess(settings, tmp_path / "node.log") as node:
            node.start()
            assert node.wait_for_status(bool, "a status")["uplink_bytes_per_second"] > 0
