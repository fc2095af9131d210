"""`queue`, `watch` and `daemon`."""

import json
import os
import shlex
import subprocess
import time

from harness.footage import MIB, describe_tree, write_clips, write_random_file
from harness.programs import IS_WINDOWS_CLIENT, wait_until
from harness.upload_queue import DaemonApi, add_job, list_jobs, run_client_daemon, wait_for_state


def list_files(client, upload):
    entries = client.run_command("ls", upload)["entries"]
    return {entry["path"]: entry["bytes"] for entry in entries if entry["type"] == "file"}


def test_jobs_keep_their_options_and_reach_the_hook_as_data(client, tmp_path):
    names = ["B", "$(touch injected) `touch injected` '\"", "A"]
    cards = [write_clips(tmp_path / name, "clip.mov", "proxy.lrv", size=MIB) for name in names]
    ids = [add_job(client, card, "--verify", "--exclude", "*.lrv") for card in cards]
    assert add_job(client, cards[0], "--verify", "--exclude", "*.lrv") == ids[0]
    assert [job["state"] for job in list_jobs(client).values()] == ["queued"] * 3
    balance = client.get_balance()
    log = tmp_path / "hook.txt"
    log.touch()
    hook = f'cd {shlex.quote(str(tmp_path))}; printf "%s\\n" "$LARKSPUR_JOB" >> hook.txt'
    with run_client_daemon(client, "--on-complete", hook):
        wait_until(lambda: log.read_text().count("\n") == 3, 120, "the hook has run")
    jobs = list_jobs(client)
    assert {job["job_id"]: job for job in map(json.loads, log.read_text().splitlines())} == jobs
    assert not (tmp_path / "injected").exists()
    for job in jobs.values():
        assert (job["state"], job["safe_to_erase"], job["skipped_count"]) == ("saved", True, 1)
        assert list_files(client, job["link"]) == {"clip.mov": MIB}
    assert sum(job["paid_amount"] for job in jobs.values()) == balance - client.get_balance()


def test_job_waits_for_its_own_card_without_blocking_others(client, tmp_path):
    card = write_clips(tmp_path / "CARD", "clip.mov")
    expected_tree = describe_tree(card)
    waiting_id = add_job(client, card, "--verify")
    card.rename(tmp_path / "removed")
    write_clips(card, "clip.mov")
    for path in ("clip.mov", "."):
        os.utime(card / path, ns=(0, (tmp_path / "removed" / path).stat().st_mtime_ns))
    with run_client_daemon(client):
        wait_for_state(client, add_job(client, write_clips(tmp_path / "OTHER", "a.mov")), "saved")
        assert wait_for_state(client, waiting_id, "waiting")["link"] is None
        card.rename(tmp_path / "second")
        (tmp_path / "removed").rename(card)
        job = wait_for_state(client, waiting_id, "saved")
    client.run_command("get", job["link"], tmp_path / "output")
    assert describe_tree(tmp_path / "output") == expected_tree


def test_card_is_copied_while_an_earlier_one_is_uploading(client, tmp_path):
    slow_id = add_job(client, write_random_file(tmp_path / "long.mov", 600 * MIB))
    card = write_clips(tmp_path / "CARD", "clip.mov")
    (tmp_path / "drive").mkdir()
    with run_client_daemon(client, "--bwlimit", "00:00,1M"):
        wait_for_state(client, slow_id, "running")
        card_id = add_job(client, card, "--verify", "--copy-to", tmp_path / "drive")
        wait_until(lambda: list_jobs(client)[card_id]["is_copied"], 60, "the card is copied")
        card.rename(tmp_path / "removed")
        write_clips(card, "next.mov")
        assert not wait_for_state(client, card_id, "queued")["safe_to_erase"]
        client.run_command("queue", "pause", slow_id)
        job = wait_for_state(client, card_id, "saved")
        assert (job["safe_to_erase"], job["has_other_card"]) == (False, True)
        assert list_jobs(client)[slow_id]["state"] == "paused"
        client.run_command("queue", "resume", slow_id)
        wait_for_state(client, slow_id, "running")
        client.run_command("queue", "cancel", slow_id)
    assert list_jobs(client)[slow_id]["state"] == "cancelled"
    assert client.try_command("queue", "cancel", card_id).exit_status == 1
    assert client.try_command("queue", "pause", 99).get_error_code() == "not_found"


def test_job_waits_for_a_deposit_and_through_a_key_rotation(devnet, tmp_path):
    client = devnet.create_client(tmp_path / "home", balance=1)
    job_id = add_job(client, write_random_file(tmp_path / "clip.mov", 3 * MIB))
    with run_client_daemon(client):
        assert wait_for_state(client, job_id, "waiting")["error"]["code"] == "insufficient_funds"
        client.run_command("key", "rotate")
        devnet.run_ledger_command("deposit", client.get_account(), 10**9, "--reference", "queue")
        assert wait_for_state(client, job_id, "saved")["error"] is None


def test_spending_limit_counts_a_payment_whose_answer_a_crash_has_lost(client, tmp_path):
    card = write_clips(tmp_path / "Day03", "a.mov", size=40 * MIB)
    limit = client.run_command("put", card, "--dry-run")["estimated_amount"] + 300
    job_id = add_job(client, card, "--update", "--max-total", limit)
    with run_client_daemon(client, "--bwlimit", "1M") as daemon:
        wait_until(lambda: client.get_balance() < 10**9, 60, "a payment", interval_s=0.001)
        daemon.kill()
    write_clips(card, "b.mov", size=8 * MIB)
    with run_client_daemon(client):
        assert wait_for_state(client, job_id, "failed")["error"]["code"] == "spending_limit"
    assert 10**9 - client.get_balance() <= limit


def test_watch_saves_a_file_only_once_it_has_stopped_changing(client, tmp_path):
    directory = write_clips(tmp_path / "Day03", "first.mov", "proxy.lrv")
    options = ("--into", "Film", "--exclude", "*.lrv", "--settle", "3s")
    client.run_command("watch", "add", directory, *options)
    with run_client_daemon(client), (directory / "growing.mov").open("wb", 0) as file:

        def is_first_job_saved():
            file.write(os.urandom(100))
            return list_jobs(client).get("1", {}).get("state") == "saved"

        wait_until(is_first_job_saved, 60, "the stable file is saved")
        assert list_files(client, list_jobs(client)["1"]["link"]) == {"Day03/first.mov": 1000}
    with run_client_daemon(client):
        assert wait_for_state(client, "2", "saved")["file_count"] == 1
        size = (directory / "growing.mov").stat().st_size
        assert list_files(client, "Film") == {"Day03/first.mov": 1000, "Day03/growing.mov": size}
    client.run_command("watch", "remove", directory)
    assert client.run_command("watch", "list")["watches"] == []
    assert client.try_command("watch", "add", tmp_path, *options).exit_status == 2


def test_all_jobs_share_the_bandwidth_limit(client, tmp_path):
    ids = [add_job(client, write_random_file(tmp_path / name, 4 * MIB)) for name in "abc"]
    start_time = time.monotonic()
    with run_client_daemon(client, "--bwlimit", "3M"):
        for job_id in ids:
            wait_for_state(client, job_id, "saved")
        assert time.monotonic() - start_time > 3.8


def test_api_needs_the_token_and_its_own_origin(client):
    assert client.try_command("daemon", "--listen", "0.0.0.0:0").exit_status == 2
    with run_client_daemon(client):
        assert client.try_command("daemon").get_error_code() == "busy"
        api = DaemonApi(client.run_command("ui", "--no-browser")["url"])
        # Wine gives the group the bits of the user.
        foreign_bits = 0o007 if IS_WINDOWS_CLIENT else 0o077
        assert (client.home / "daemon.json").stat().st_mode & foreign_bits == 0
        account = api.call_method("get-state")[1]["account"]
        for status, headers in [
            (401, {"Authorization": ""}),
            (401, {"Authorization": "Bearer " + "0" * 64}),
            (403, {"Host": "rebound.example"}),
            (403, {"Host": "192.0.2.1:80"}),
            (403, {"Origin": "null"}),
            (403, {"Origin": account["gateway_url"]}),
        ]:
            assert api.call_method("list-directory", headers)[0] == status, headers
        assert api.call_method("list-directory")[0] == 200
    with run_client_daemon(client, "--listen", api.url.split("/")[2]):
        assert api.call_method("get-state")[0] == 401


def test_install_defines_a_user_service(client, tmp_path):
    argument = 'echo "$LARKSPUR_JOB_ID" 100% \\'
    calls = tmp_path / "calls.txt"
    systemctl = tmp_path / "systemctl"
    systemctl.write_text(f'#!/bin/sh\necho "$2" >> {calls}\n')
    systemctl.chmod(0o755)
    environment = os.environ | {"PATH": str(tmp_path), "XDG_CONFIG_HOME": str(tmp_path)}
    command = client.build_command("daemon", "install", "--on-complete", argument)
    subprocess.run(command, env=environment, check=True)
    [unit] = (tmp_path / "systemd/user").iterdir()
    expected_command = (
        f'"daemon" "--home" "{client.home}" "--on-complete" '
        r'"echo \"$$LARKSPUR_JOB_ID\" 100%% \\"'
    )
    assert f" {expected_command}\n" in unit.read_text()
    subprocess.run(client.build_command("daemon", "uninstall"), env=environment, check=True)
    assert calls.read_text().split() == ["enable", "start", "stop", "disable"]
    assert not unit.exists()


def test_stop_says_whether_a_daemon_was_running(client):
    def stop_daemon():
        command = [word for word in client.build_command("daemon", "stop") if word != "--json"]
        return subprocess.run(command, capture_output=True, text=True, check=True).stdout

    with run_client_daemon(client):
        assert "has stopped" in stop_daemon()
    assert "No daemon is running" in stop_daemon()


def test_resumed_job_shows_no_rate_above_that_of_its_link(client, tmp_path):
    clip = write_random_file(tmp_path / "clip.mov", 40 * MIB)
    client.run_command("put", clip)
    with clip.open("ab") as file:
        file.write(os.urandom(40 * MIB))
    job_id = add_job(client, clip)
    rates = []

    def has_passed_saved_part():
        progress = list_jobs(client)[job_id]["progress"]
        if progress and progress["phase"] == "saving":
            rates.append(progress["rate_per_s"])
            return progress["completed"] > 40 * MIB
        return False

    with run_client_daemon(client, "--bwlimit", "1M"):
        wait_until(has_passed_saved_part, 120, "the job has passed the saved part", 0.1)
    assert max(rates) < 3 * MIB


def test_standard_input_is_refused_by_name(client):
    assert "standard input" in client.try_command("queue", "add", "-").output["error"]["message"]
