"""The client behind an HTTP or SOCKS5 proxy."""

import socket
import subprocess
from contextlib import contextmanager
from pathlib import Path

import psutil
import pytest

from harness.footage import MIB, write_random_file
from harness.programs import wait_until


@contextmanager
def run_proxy(directory, scheme):
    """Yields the address and the log of a proxy on loopback, which needs a password."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    command = ["microsocks", "-i", "127.0.0.1", "-p", str(port), "-u", "ann", "-P", "se-cret"]
    if scheme == "http":
        settings = f"Listen 127.0.0.1\nPort {port}\nBasicAuth ann se-cret\nMaxClients 400\n"
        (directory / "proxy.conf").write_text(settings)
        command = ["tinyproxy", "-d", "-c", directory / "proxy.conf"]
    log_path = directory / "proxy.log"
    with log_path.open("w") as log, psutil.Popen(command, stdout=log, stderr=log) as process:
        try:
            wait_until(process.connections, 30, "the proxy listens")
            yield f"127.0.0.1:{port}", log_path
        finally:
            process.kill()


@pytest.mark.parametrize("scheme", ["http", "socks5", "socks5h"])
def test_card_is_saved_and_fetched_through_proxy(devnet, client, tmp_path, monkeypatch, scheme):
    source = write_random_file(tmp_path / "clip", 12 * MIB)
    with run_proxy(tmp_path, scheme) as (address, log_path):
        url = f"{scheme}://ann:se%2Dcret@{address}/"
        result = client.run_command("put", source, "--verify", "--proxy", url)
        assert result["safe_to_erase"]
        assert any(node["endpoint"] in log_path.read_text() for node in devnet.list_nodes())
        monkeypatch.setenv("ALL_PROXY", url)
        client.run_command("get", result["link"], tmp_path / "copy")
        checks = client.run_command("doctor")["checks"]
    assert (tmp_path / "copy").read_bytes() == source.read_bytes()
    assert [check["verdict"] for check in checks] == ["ok"] * 4

    # No connection goes around a proxy that is down.
    outcome = client.try_command("ls", result["link"], "--retry-for", "0s")
    assert f"the proxy {address} accepts no connection" in outcome.output["error"]["message"]
    client.run_command("ls", result["link"], "--proxy", "")
    monkeypatch.setenv("NO_PROXY", "example.test, 127.0.0.0/8")
    client.run_command("ls", result["link"])


@pytest.mark.parametrize("scheme", ["http", "socks5"])
def test_wrong_password_is_named_but_not_shown(client, tmp_path, scheme):
    with run_proxy(tmp_path, scheme) as (address, _):
        outcome = client.try_command("doctor", "--proxy", f"{scheme}://ann:hunter2@{address}")
    assert (outcome.exit_status, outcome.get_error_code()) == (75, "network_unreachable")
    assert "user name or password" in outcome.output["error"]["message"]
    assert "hunter2" not in f"{outcome.output}{outcome.stderr}"


@pytest.mark.parametrize("url", ["https://a:hunter2@h:1", "a:hunter2%@h:1", "a:hunter2@h:70000"])
def test_invalid_url_is_a_usage_error(client, url):
    outcome = client.try_command("doctor", "--proxy", url)
    assert outcome.exit_status == 2
    assert "hunter2" not in f"{outcome.output}{outcome.stderr}"


def test_password_is_not_in_process_list(client):
    with socket.create_server(("127.0.0.1", 0)) as server:
        option = f"--proxy=ann:hunter2@127.0.0.1:{server.getsockname()[1]}"
        with subprocess.Popen(client.build_command("doctor", option)) as process:
            server.settimeout(30)
            with server.accept()[0]:
                arguments = Path(f"/proc/{process.pid}/cmdline").read_text()
            process.kill()
    assert "doctor" in arguments and "hunter2" not in arguments
