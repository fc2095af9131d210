"""Regression: `put` succeeds although its file is changed through `mmap` during the upload.

In the control, the file is changed with `pwrite`.
"""

import json
import mmap
import os
import subprocess

import pytest

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message, require_condition
from harness.footage import MIB, write_random_file
from harness.programs import wait_until


@pytest.mark.parametrize("file_system", ["native", "tmpfs", "ramfs", "overlay"])
def test_put_detects_mapped_write(stack, directory, file_system):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    (source_directory := directory / "source").mkdir()
    options = []
    if file_system == "overlay":
        for name in ("lowerdir", "upperdir", "workdir"):
            (directory / name).mkdir()
            options += ["-o", f"{name}={directory / name}"]
    if file_system != "native":
        subprocess.run(["mount", "-t", file_system, *options, "none", source_directory], check=True)
    path = write_random_file(source_directory / "render.mov", 8 * MIB)
    estimate = client.run_command("put", path, "--dry-run")
    data_cost = 8 * estimate["estimated_amount"] // estimate["unpaid_chunk_count"]
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        # Until the next write-back, further stores to this page update neither mtime nor ctime.
        mapping[0] = 1
        process = client.start_command("put", path, "--bwlimit", "2M")
        wait_until(
            lambda: any(
                entry["saved_bytes"] or entry["cost"] >= data_cost
                for entry in client.run_command("ls")["entries"]
            ),
            60,
            "put saves a chunk, or has read and paid for the whole file",
        )
        if IS_CONTROL:
            os.pwrite(file.fileno(), bytes([2]), 0)
        else:
            mapping[0] = 2
        require_condition(process.poll() is None, "put is running after the change")
    output = json.loads(process.communicate(timeout=120)[0])
    if process.returncode != 0:
        log_message(f"put fails with {output['error']['code']}")
        return
    saved = subprocess.check_output(client.build_command("cat", output["link"]))
    is_different = saved != path.read_bytes()
    assert_no_bug(is_different, f"put succeeds; the upload differs from its source: {is_different}")
