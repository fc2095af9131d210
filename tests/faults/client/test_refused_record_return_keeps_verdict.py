"""A frozen account keeps its dated facts if the ledger refuses only the return of catalog records.

A restore has lost a record that no node has, because all were stopped. The ledger answers the read,
and refuses the return of that record with `account_frozen`.
In the control, the account is not frozen.
"""

import pytest

from harness.cards import check_job, describe_job, run_both_checks
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message, require_condition
from harness.programs import wait_until
from harness.team_network import Production
from harness.upload_queue import add_job, list_jobs, run_client_daemon, wait_for_state


@pytest.mark.slow
def test_refused_record_return_keeps_verdict(stack, directory):
    production = Production(stack, directory, 5)
    client, network = production.owner, production.network
    account = client.get_account()

    def save_card(name):
        with run_client_daemon(client):
            job_id = add_job(client, production.write_card(name), "--verify")
            require_condition(
                wait_for_state(client, job_id, "saved")["safe_to_erase"], "it is verified"
            )
        return job_id

    job_id = save_card("A001")
    save_card("A002")
    verified_unix_time_s = list_jobs(client)[job_id]["verified_unix_time_s"]
    client.run_command("ls")  # It stores the record of the last verdict on the nodes.
    backup = network.create_backup()
    network.stop_nodes()
    count_query = "SELECT COUNT(*) FROM catalog_records"
    record_count = network.query_database(count_query)
    process = network.start_command(client, "forget", "A002")
    wait_until(lambda: network.query_database(count_query) != record_count, 20, "it is appended")
    client.try_command("ls")
    process.kill()
    process.wait()
    network.start_nodes()
    production.restore_without_log(backup)
    if not IS_CONTROL:
        network.run_command("freeze", account)
    check_job(client, job_id, "--retry-for", "3s")
    job = list_jobs(client)[job_id]
    log_message("ls:", client.try_command("ls").output)
    assert_no_bug((job["verified_unix_time_s"] or 0) < verified_unix_time_s, describe_job(job))
    if not IS_CONTROL:
        network.run_command("unfreeze", account)
    assert_no_bug(not all(run_both_checks(client, job_id)), "the checks after the freeze")
