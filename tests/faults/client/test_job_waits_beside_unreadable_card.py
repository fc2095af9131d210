"""A job waits for its card while another card with an unreadable file is in the reader.

In the control, that file is readable.
"""

from harness.cards import (
    ENDED_STATES,
    describe_job,
    mount_volume,
    start_devnet,
    unmount_volume,
    wait_for_job,
)
from harness.drive_image import UnprivilegedClient
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.upload_queue import add_job, run_client_daemon


def test_job_waits_beside_unreadable_card(stack, directory):
    client = UnprivilegedClient(start_devnet(stack, directory).client.home)
    reader = directory / "CARD"
    write_random_file(directory / "card/a.mov", 200_000)
    write_random_file(directory / "other_card/a.mov", 300_000).chmod(0o644 if IS_CONTROL else 0)
    mount_volume(directory / "card", reader)
    job_id = add_job(client, reader)
    unmount_volume(reader)
    mount_volume(directory / "other_card", reader)
    with run_client_daemon(client):
        wait_for_job(client, job_id, ENDED_STATES, 20)
        unmount_volume(reader)
        mount_volume(directory / "card", reader)
        job = wait_for_job(client, job_id, ENDED_STATES, 60)
    assert_no_bug(job["state"] != "saved", describe_job(job))
