"""One of two cards below the directory of a queued update is ejected with its mount point."""

from harness.cards import mount_volume, start_devnet, unmount_volume
from harness.footage import MIB, write_random_file
from harness.programs import wait_until
from harness.upload_queue import add_job, list_jobs, run_client_daemon, wait_for_state


def test_update_waits_for_each_card_below_its_directory(stack, directory):
    client = start_devnet(stack, directory).client
    for name in "AB":
        write_random_file(directory / name / "clip.mov", MIB)
        mount_volume(directory / name, directory / "media" / name)
    job_id = add_job(client, directory / "media", "--update", "--verify", "--into", "Film")
    unmount_volume(directory / "media/B")
    (directory / "media/B").rmdir()
    with run_client_daemon(client):
        assert "media/B" in wait_for_state(client, job_id, "waiting")["error"]["message"]
        mount_volume(directory / "B", directory / "media/B")
        wait_until(lambda: list_jobs(client)[job_id]["safe_to_erase"], 120, "the verdict")
    assert list_jobs(client)[job_id]["file_count"] == 2
