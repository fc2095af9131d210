"""Regression: a `get` that is stopped during its last sync says "the same command resumes", which
then always fails.

SIGTERM is sent as soon as the partial file has its full size. The control sends it at the first
bytes.
"""

import json
import os
import subprocess
from contextlib import suppress

from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.firewalled_cluster import FirewalledCluster
from harness.footage import MIB

FILE_SIZE = 32 * MIB
ATTEMPT_COUNT = 25


def get_partial_size(directory):
    with suppress(FileNotFoundError):
        return sum(path.stat().st_blocks * 512 for path in directory.iterdir())
    return 0


def test_get_resumes_after_interrupted_sync(directory):
    cluster = FirewalledCluster(directory)
    for _ in range(5):
        cluster.add_node()
    cluster.wait_until_active()
    client, source = cluster.create_client("client"), cluster.directory / "clip"
    source.write_bytes(os.urandom(FILE_SIZE))
    os.utime(source, (10**9, 10**9))
    link = client.run_command("put", source)["link"]
    (directory := cluster.directory / "downloads").mkdir()
    arguments = ["get", link, directory / "clip", "--bwlimit", "20M"]
    interrupted_count, errors = 0, []
    for _ in range(ATTEMPT_COUNT):
        process = subprocess.Popen(
            client.build_command(*arguments, "--json"),
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        while process.poll() is None and get_partial_size(directory) < (
            1 if IS_CONTROL else FILE_SIZE
        ):
            pass
        # The modification time is set just before the sync.
        while not IS_CONTROL and process.poll() is None:
            with suppress(FileNotFoundError):
                if any(
                    int(path.stat().st_mtime) == int(source.stat().st_mtime)
                    for path in directory.iterdir()
                ):
                    break
        with suppress(subprocess.TimeoutExpired):
            process.wait(0.002)
        process.terminate()
        if (
            json.loads(process.communicate()[0] or "{}").get("error", {}).get("code")
            == "interrupted"
        ):
            interrupted_count += 1
            outcome = client.try_command(*arguments)
            if outcome.exit_status != 0:
                errors.append(describe_outcome(outcome))
        (directory / "clip").unlink()
    if IS_CONTROL and not interrupted_count:
        raise RuntimeError("no get was interrupted")
    assert_no_bug(
        errors,
        f"{interrupted_count} of {ATTEMPT_COUNT} gets ended with 'interrupted'; the same command "
        f"then failed {len(errors)} times {set(errors) or ''}",
    )
