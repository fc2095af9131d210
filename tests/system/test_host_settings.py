"""Resource limits and OpenSSL settings of the host give a working program or a named error."""

import os

import pytest

from harness.footage import MIB
from harness.programs import run_json_command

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
