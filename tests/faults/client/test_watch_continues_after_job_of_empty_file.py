"""A watch gets an empty file while the home has an unfinished upload of the watched directory."""

import time
from contextlib import ExitStack
from pathlib import Path

from harness.cards import (
    BANDWIDTH_LIMIT,
    ENDED_STATES,
    describe_job,
    fetch_contents,
    start_devnet,
    wait_for_job,
)
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file
from harness.programs import wait_until
from harness.upload_queue import list_jobs, run_client_daemon


def test_watch_continues_after_job_of_empty_file(stack: ExitStack, directory: Path) -> None:
    client = start_devnet(stack, directory).client
    ingest = directory / "Ingest"
    wrong_clip = write_random_file(ingest / "wrong.mov", 400 * MIB)
    client.run_command("watch", "add", ingest, "--into", "Film", "--settle", "1s")
    with run_client_daemon(client, "--bwlimit", BANDWIDTH_LIMIT):
        # The user removes a clip while it is uploading, which leaves an unfinished upload.
        wait_until(lambda: list_jobs(client).get("1", {}).get("paid_amount"), 60, "job 1 pays")
        wrong_clip.unlink()
        wait_for_job(client, "1", ENDED_STATES, 120)

    with run_client_daemon(client):
        (ingest / "transfer.done").write_bytes(b"x" if IS_CONTROL else b"")
        wait_until(lambda: "2" in list_jobs(client), 30, "the watch adds job 2")
        wait_for_job(client, "2", (*ENDED_STATES, "waiting"), 30)
        clip = write_random_file(ingest / "a.mov", 200_000).read_bytes()
        for attempt in range(8):
            time.sleep(5)
            saved = fetch_contents(client, "Film", directory / f"output{attempt}")
            if clip in saved:
                break
        watch_error = client.run_command("watch", "list")["watches"][0]["error"]
        job = list_jobs(client)["2"]
    assert_no_bug(
        clip not in saved,
        f"later clip saved: {clip in saved}; the watch's error is {watch_error}; "
        f"{describe_job(job)}",
    )
