"""The unpacked OCI image, and the arm64 packages under QEMU, each with a native network."""

import filecmp
import json
import os
import signal
import subprocess
from contextlib import ExitStack

import psutil
import pytest

from harness.daemon import Daemon
from harness.devnet import run_devnet
from harness.footage import MIB, write_random_file
from harness.gateway import run_tool
from harness.node_process import prepare_extra_node
from harness.programs import REPOSITORY, run_json_command, wait_until

BUILD = REPOSITORY / "build"
IMAGE_USER_ID = 65532


@pytest.fixture
def devnet(tmp_path):
    with run_devnet(tmp_path / "net", 4) as network:
        yield network


def list_flags(node):
    return node.build_command()[1:]


def wait_for_chunks(node):
    def has_chunks():
        status = node.try_command("status").output
        return status.get("state") == "active" and status["stored_bytes"] >= 5 * MIB

    wait_until(has_chunks, 120, "the node is active and holds the file")


def test_image_runs_a_node_and_a_client(devnet, tmp_path):
    layout, bundle = tmp_path / "layout", tmp_path / "bundle"
    layout.mkdir()
    run_tool("tar", "-xf", BUILD / "release/packages/larkspur.oci.tar", "-C", layout)
    run_tool("umoci", "unpack", "--image", f"{layout}:larkspur", bundle)
    volume = bundle / "rootfs/data"
    (volume / "network.json").write_bytes(devnet.network_file.read_bytes())
    process = json.loads((bundle / "config.json").read_text())["process"]

    def build_command(*arguments):
        """Runs a program as process 1, with the root, user and environment of the image."""
        return [
            *("env", "--ignore-environment", *process["env"], "unshare", "--pid", "--kill-child"),
            *(f"--root={bundle}/rootfs", f"--wd={process['cwd']}"),
            *(f"--set{kind}={process['user'][kind]}" for kind in ("uid", "gid")),
            *arguments,
        ]

    node = prepare_extra_node(devnet, volume)
    host_directory = node.data_directory
    node.settings |= {"data_dir": "/data/data", "network": "network.json"}
    run_tool(*build_command("larkspur-node", "init", *list_flags(node)))
    node.settings = {"data_dir": host_directory}
    assert host_directory.stat().st_uid == IMAGE_USER_ID
    source = write_random_file(tmp_path / "clip", 5 * MIB)
    link = devnet.client.run_command("put", source)["link"]
    with subprocess.Popen(build_command(*process["args"])) as container:
        try:
            wait_for_chunks(node)
            run_tool(*build_command("larkspur-node", "doctor"))
            run_tool(*build_command("larkspur", "--network=network.json", "get", link, "copy"))
        finally:
            psutil.Process(container.pid).children()[0].terminate()
    assert container.returncode == 0
    assert filecmp.cmp(source, volume / "copy", shallow=False)


def test_arm64_ledger_node_and_client_work_with_native_nodes(devnet, tmp_path):
    for package in (BUILD / "arm64/packages").glob("*.deb"):
        fields = run_tool("dpkg-deb", "--field", package, "Architecture", "Depends").decode()
        assert "Architecture: arm64" in fields
        assert "libssl3" in fields
        run_tool("dpkg-deb", "--extract", package, tmp_path)

    def build_command(program, *arguments):
        words = ("qemu-aarch64", "-L", BUILD / "arm64-sysroot", tmp_path / "usr/bin" / program)
        return [*map(str, (*words, *arguments))]

    node = prepare_extra_node(devnet, tmp_path)
    ledger = devnet.run_command("status")["ledger"]
    os.kill(ledger["pid"], signal.SIGTERM)
    wait_until(lambda: not devnet.run_command("status")["ledger"]["pid"], 30, "the ledger stops")
    serve = ("serve", "--dir", ledger["directory"], "--listen", ledger["endpoint"])
    with ExitStack() as stack:
        for command in (("larkspur-ledger", *serve), ("larkspur-node", *list_flags(node))):
            stack.callback(Daemon(build_command(*command), tmp_path / f"{command[0]}.log").stop)
        client = build_command("larkspur", "--home", devnet.client.home)
        source = write_random_file(tmp_path / "clip", 5 * MIB)
        link = run_json_command([*client, "put", source, "--verify"]).require_success()["link"]
        wait_for_chunks(node)
        run_json_command([*client, "get", link, tmp_path / "copy"]).require_success()
        assert filecmp.cmp(source, tmp_path / "copy", shallow=False)
        repeated = devnet.client.run_command("put", source)
        assert (repeated["link"], repeated["paid_amount"]) == (link, 0)
