"""The queue and the verdicts of each archived home keep their meaning."""

import pytest

from harness.archived_network import FIXTURE_DIRECTORY, extract_network
from harness.cards import check_job
from harness.devnet import Client
from harness.footage import write_random_file
from harness.formats import execute_sql
from harness.upload_queue import list_jobs

DAMAGED_JOB_ID = "2"


def check_jobs(client):
    return {job_id: check_job(client, job_id) for job_id in list_jobs(client)}


def list_stored_facts(job, keys):
    """Omits what earlier releases have derived from their review of a verdict."""
    return {key: job[key] for key in keys if key not in ("safe_to_erase", "warnings")}


@pytest.mark.parametrize(
    "archive_name",
    [f"state-{version}-queue-2.tar.xz" for version in (5, 6, 7, 8)] + ["state-9-queue-3.tar.xz"],
)
def test_archived_home_keeps_its_queue_and_its_damage(archive_name, tmp_path):
    with extract_network(f"homes/{archive_name}", tmp_path) as network:
        client, expected = Client(network.directory / "client"), network.read_expected()
        jobs = list_jobs(client)
        assert jobs.keys() == expected["jobs"].keys()
        for job_id, job in expected["jobs"].items():
            assert list_stored_facts(jobs[job_id], job) == list_stored_facts(job, job)
            assert not jobs[job_id]["safe_to_erase"]
            assert bool(jobs[job_id]["verified_unix_time_s"]) == (job_id in "234")
        assert client.run_command("watch", "list")["watches"] == expected["watches"]
        network.start_processes()
        entries = client.run_command("ls")["entries"]
        verdict = next(entry["verdict"] for entry in entries if entry["name"] == "Film")
        # A result keeps the path of its date. That of an earlier release names the whole project.
        path = "A/clip.mov" if archive_name.startswith("state-9") else ""
        assert (verdict["result"], verdict["path"]) == ("damaged", path)

        verdicts = {"1": False, DAMAGED_JOB_ID: False, "3": True, "4": True, "5": False}
        assert check_jobs(client) == verdicts
        card = write_random_file(tmp_path / "A/clip.mov", 6000, 0).parent
        client.run_command("put", card, "--into", "Rescue", "--verify")
        assert check_jobs(client) == verdicts | {DAMAGED_JOB_ID: True}

    versions = [
        execute_sql(client.home / f"{name}.sqlite", "PRAGMA user_version")[0][0]
        for name in ("state", "queue")
    ]
    assert (FIXTURE_DIRECTORY / "homes/state-{}-queue-{}.tar.xz".format(*versions)).exists()
