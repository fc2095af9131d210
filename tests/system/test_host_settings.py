"""Limits, terminals and OpenSSL settings of the host give a working program or a named error."""

import os
import subprocess
import termios

import pytest

from harness.devnet import run_devnet
from harness.footage import MIB, write_random_file
from harness.node_process import prepare_extra_node
from harness.programs import run_json_command, wait_until

OPENSSL_HEADER = "openssl_conf = main\n[main]\n"
TLS_DEFAULTS = "ssl_conf = ssl\n[ssl]\nsystem_default = defaults\n[defaults]\n"


def run_with_openssl_settings(client, path, settings):
    path.write_text(f"{OPENSSL_HEADER}{settings}\n")
    command = client.build_command("wallet", "balance")
    return run_json_command(["env", f"OPENSSL_CONF={path}", *command])


@pytest.mark.parametrize(
    "setting",
    [
        "CipherString = DEFAULT@SECLEVEL=4",
        "MaxProtocol = TLSv1.2",
        "Groups = P-384",
        "ClientSignatureAlgorithms = RSA+SHA256",
    ],
)
def test_system_tls_defaults_do_not_apply(client, tmp_path, setting):
    outcome = run_with_openssl_settings(client, tmp_path / "openssl.cnf", TLS_DEFAULTS + setting)
    assert outcome.require_success()["balance"] > 0


def test_disabled_default_provider_is_named(client, tmp_path):
    settings = "alg_section = algorithms\n[algorithms]\ndefault_properties = fips=yes"
    outcome = run_with_openssl_settings(client, tmp_path / "openssl.cnf", settings)
    assert outcome.exit_status == 1
    assert "OPENSSL_CONF" in outcome.output["error"]["message"]


@pytest.mark.parametrize("limit", ["--as", "--data"])
def test_node_stores_chunks_within_512_mib(client, node, limit):
    client.run_command("put", "-", stdin=os.urandom(30 * MIB))
    node.launcher = ("prlimit", f"{limit}={512 * MIB}")
    node.start()
    node.wait_for_status(lambda status: status["stored_bytes"] > MIB, "chunks are stored")


@pytest.mark.parametrize("limit_mib", [24, 64])
def test_client_without_room_for_its_threads_says_so(client, limit_mib):
    launcher = ("prlimit", f"--data={limit_mib * MIB}", f"--stack={8 * MIB}")
    outcome = run_json_command([*launcher, *client.build_command("put", "-")], os.urandom(MIB))
    assert (outcome.exit_status, outcome.get_error_code()) == (1, "resource_exhausted")


def test_connections_leave_descriptors_for_files(tmp_path):
    # The clip takes connections to all nodes, and the frames are then still being opened.
    source = tmp_path / "card"
    source.mkdir()
    write_random_file(source / "clip", 60 * MIB)
    for index in range(5000):
        write_random_file(source / f"frame{index}", 100)
    with run_devnet(tmp_path / "net", 45) as devnet:
        command = devnet.client.build_command("put", source, "--verify")
        launcher = ("prlimit", "--nofile=56")
        upload = run_json_command([*launcher, *command]).require_success()
        command = devnet.client.build_command("get", upload["link"], tmp_path / "copy")
        run_json_command([*launcher, *command]).require_success()
    assert upload["safe_to_erase"]
    assert (tmp_path / "copy/clip").read_bytes() == (source / "clip").read_bytes()


@pytest.fixture
def stopped_terminal():
    """The descriptor of a terminal on which the user has typed Ctrl-S."""
    controller, terminal = os.openpty()
    termios.tcflow(terminal, termios.TCOOFF)
    yield terminal
    os.close(terminal)
    os.close(controller)


def test_put_finishes_while_stderr_is_blocked(client, tmp_path, stopped_terminal):
    source = write_random_file(tmp_path / "clip", 4 * MIB)
    command = client.build_command("put", source, "--bwlimit", "2M", "--log-level", "debug")
    process = subprocess.run(
        [*command, "--verify"], stdout=subprocess.PIPE, stderr=stopped_terminal, timeout=60
    )
    assert process.returncode == 0 and b"SAFE TO ERASE" in process.stdout


def test_node_works_and_stops_while_stderr_is_blocked(tmp_path, stopped_terminal):
    with run_devnet(tmp_path / "net", 4) as devnet, prepare_extra_node(devnet, tmp_path) as node:
        command = node.build_command("--log-level", "debug")
        node.log_path.touch()
        node.process = subprocess.Popen(command, stdout=stopped_terminal, stderr=stopped_terminal)
        node_id = node.wait_for_state("active")["node_id"]
        link = devnet.client.run_command("put", "-", stdin=os.urandom(MIB))["link"]

        def is_proved_holder():
            chunks = devnet.client.try_command("verify", link).output["chunks"]
            return chunks and all(node_id in chunk["holders"] for chunk in chunks)

        wait_until(is_proved_holder, 60, "the node proves possession of every chunk")
        assert node.stop() == 0
