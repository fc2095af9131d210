"""A watched card is ejected while its job awaits the upload turn, and is mounted again later."""

import time
from contextlib import ExitStack
from pathlib import Path

from harness.cards import (
    BANDWIDTH_LIMIT,
    ENDED_STATES,
    add_slow_job,
    describe_job,
    fetch_contents,
    mount_volume,
    start_devnet,
    unmount_volume,
    wait_for_job,
    wait_for_scan,
)
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file
from harness.upload_queue import list_jobs, run_client_daemon


def test_watch_saves_files_of_card_ejected_while_queued(stack: ExitStack, directory: Path) -> None:
    client = start_devnet(stack, directory).client
    card, reader = directory / "card", directory / "Ingest/A001"
    clips = {write_random_file(card / name, 200_000).read_bytes() for name in ("a.mov", "b.mov")}
    mount_volume(card, reader)
    slow_job_id = add_slow_job(client, directory)
    client.run_command("watch", "add", reader.parent, "--into", "Film", "--settle", "1s")
    with run_client_daemon(client, "--bwlimit", BANDWIDTH_LIMIT):
        wait_for_scan(client, "2")
        require_condition(list_jobs(client)["2"]["state"] == "queued", "the watch's job is queued")
        if not IS_CONTROL:
            unmount_volume(reader)
        client.run_command("queue", "cancel", slow_job_id)
        job = wait_for_job(client, "2", (*ENDED_STATES, "waiting"), 90)
        if not IS_CONTROL:
            mount_volume(card, reader)

    # Neither the card's return nor a restart of the daemon may leave the clips unsaved.
    with run_client_daemon(client):
        for attempt in range(8):
            saved = fetch_contents(client, "Film", directory / f"output{attempt}")
            if clips <= saved:
                break
            time.sleep(5)
        watch_error = client.run_command("watch", "list")["watches"][0]["error"]
    assert_no_bug(
        not clips <= saved and watch_error is None,
        f"the project has {len(clips & saved)} of {len(clips)} clips of the mounted card; "
        f"the watch's error is {watch_error}; {describe_job(job)}",
    )
