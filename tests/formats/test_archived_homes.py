"""The queue and the known damage of each archived home keep their meaning."""

import pytest

from harness.archived_network import FIXTURE_DIRECTORY, extract_network
from harness.devnet import Client
from harness.footage import write_random_file
from harness.formats import execute_sql
from harness.upload_queue import DaemonApi, list_jobs, run_client_daemon

DAMAGED_JOB_ID = "2"


def list_verdicts(client):
    return {job_id: job["safe_to_erase"] for job_id, job in list_jobs(client).items()}


@pytest.mark.parametrize(
    "archive_name", [f"state-{version}-queue-2.tar.xz" for version in (5, 6, 7, 8)]
)
def test_archived_home_keeps_its_queue_and_its_damage(archive_name, tmp_path):
    with extract_network(f"homes/{archive_name}", tmp_path) as network:
        client, expected = Client(network.directory / "client"), network.read_expected()
        jobs = list_jobs(client)
        if archive_name.startswith("state-5"):
            # Only the nodes can tell which chunks the finding of that release concerns.
            for job_id in ("3", "4"):
                assert not jobs[job_id]["safe_to_erase"]
                assert jobs[job_id]["warnings"].pop().startswith("the verdict is withdrawn")
                jobs[job_id]["safe_to_erase"] = True
        assert jobs == expected["jobs"]
        assert client.run_command("watch", "list")["watches"] == expected["watches"]
        network.start_processes()
        entries = client.run_command("ls")["entries"]
        verdict = next(entry["verdict"] for entry in entries if entry["name"] == "Film")
        assert (verdict["result"], verdict["path"]) == ("damaged", "Day01/A/clip.mov")

        with run_client_daemon(client):
            api = DaemonApi(client.run_command("ui", "--no-browser")["url"])
            assert api.call_method("review-jobs")[0] == 200
            verdicts = {"1": False, DAMAGED_JOB_ID: False, "3": True, "4": True, "5": False}
            assert list_verdicts(client) == verdicts
            card = write_random_file(tmp_path / "A/clip.mov", 6000, 0).parent
            client.run_command("put", card, "--into", "Rescue", "--verify")
            assert api.call_method("review-jobs")[0] == 200
            assert list_verdicts(client) == verdicts | {DAMAGED_JOB_ID: True}

    versions = [
        execute_sql(client.home / f"{name}.sqlite", "PRAGMA user_version")[0][0]
        for name in ("state", "queue")
    ]
    assert (FIXTURE_DIRECTORY / "homes/state-{}-queue-{}.tar.xz".format(*versions)).exists()
