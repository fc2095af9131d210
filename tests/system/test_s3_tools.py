"""Unchanged rclone, restic and the AWS CLI against the S3 endpoint."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.devnet import run_devnet
from harness.programs import wait_until
from harness.s3_endpoint import run_s3_endpoint

MIB = 1 << 20
# For each tool, the commands that save SOURCE, and those that check and fetch it.
COMMANDS = {
    "rclone": (
        ["sync --s3-upload-cutoff 10M SOURCE s3:film"],
        ["check SOURCE s3:film", "copy s3:film OUTPUT"],
    ),
    "restic": (
        ["init", "backup SOURCE"],
        ["check --read-data", "restore latest:SOURCE --target OUTPUT"],
    ),
    "aws": (
        ["s3 mb s3://film", "s3 sync SOURCE s3://film/a"],
        ["s3 mv --recursive s3://film/a s3://film/b", "s3 sync s3://film/b OUTPUT"],
    ),
}


def write_source(directory, clip_size):
    (directory / "CLIPS").mkdir(parents=True)
    sizes = {"CLIPS/A001.mov": clip_size, "CLIPS.xml": 900, "empty": 0, "Tag 1+2 é.wav": 2 * MIB}
    for name, size in sizes.items():
        (directory / name).write_bytes(os.urandom(size))


def read_tree(directory):
    return {p.relative_to(directory): p.read_bytes() for p in directory.rglob("*") if p.is_file()}


def run_commands(endpoint, tool, commands, directory):
    for command in commands:
        text = command.replace("SOURCE", f"{directory}/source").replace(
            "OUTPUT", f"{directory}/output"
        )
        endpoint.run_tool(tool, *text.split())


@pytest.mark.parametrize("tool", COMMANDS)
def test_tool_restores_identical_bytes(client, tmp_path, tool):
    write_source(tmp_path / "source", 20 * MIB + 1)
    with run_s3_endpoint(client) as endpoint:
        for commands in COMMANDS[tool]:
            run_commands(endpoint, tool, commands, tmp_path)
    assert read_tree(tmp_path / "output") == read_tree(tmp_path / "source")


@pytest.mark.slow
@pytest.mark.parametrize("tool", COMMANDS)
def test_tool_continues_after_kills(tmp_path, tool):
    write_source(tmp_path / "source", 98 * MIB)
    saving_commands, fetching_commands = COMMANDS[tool]
    with run_devnet(tmp_path / "network", 10) as devnet, ThreadPoolExecutor(1) as pool:
        client = devnet.create_client(tmp_path / "home")

        def count_payments():
            return devnet.run_ledger_command("status")["payment_count"]

        with run_s3_endpoint(client, "--bwlimit", "4M") as endpoint:
            saving = pool.submit(run_commands, endpoint, tool, saving_commands, tmp_path)
            for node, payment_count in zip(devnet.list_nodes()[-2:], (25, 60), strict=True):
                wait_until(lambda count=payment_count: count_payments() >= count, 120, "payments")
                assert not saving.done()
                os.kill(node["pid"], signal.SIGKILL)
                endpoint.kill_and_restart()
            saving.result()
            # Beside the 100 full chunks there are tails, parity and manifests.
            assert count_payments() <= (170 if tool == "restic" else 120)
            endpoint.kill_and_restart()
            run_commands(endpoint, tool, fetching_commands, tmp_path)
    assert read_tree(tmp_path / "output") == read_tree(tmp_path / "source")
