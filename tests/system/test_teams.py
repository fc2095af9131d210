"""`team`, `--team`, `wallet transfer` and `wallet statement`."""

import csv
import subprocess

from harness.footage import MIB, describe_tree, write_clips
from harness.upload_queue import add_job, run_client_daemon, wait_for_state

TEAM = ("--team", "Production")
FUNDS = 10**6


def expect_refusal(client, code, *arguments):
    outcome = client.try_command(*arguments)
    assert (outcome.exit_status, outcome.get_error_code()) == (1, code)


def test_production_shares_projects_and_balance(devnet, client, tmp_path):
    writer, reader = (devnet.create_client(tmp_path / name) for name in ("writer", "reader"))
    team = client.run_command("team", "create", "Production")
    for _ in range(2):
        client.run_command("wallet", "transfer", team["payment_code"], FUNDS, "--reference", "1")
    for member, options in ((writer, ("writer", "--budget", 100)), (reader, ("reader",))):
        client.run_command("team", "add", "Production", member.get_account(), "--role", *options)
        expect_refusal(member, "not_found", "ls", *TEAM)
        member.run_command("team", "join", team["account"])

    card = write_clips(tmp_path / "=Café", "CLIPS/A001.mov", size=2 * MIB)
    put = (card, "--into", "Film/Day01", "--verify", *TEAM)
    expect_refusal(reader, "permission_denied", "put", *put)
    expect_refusal(writer, "spending_limit", "put", *put)
    budget = ("--role", "writer", "--budget", FUNDS)
    client.run_command("team", "add", "Production", writer.get_account(), *budget)
    with run_client_daemon(writer):
        job = wait_for_state(writer, add_job(writer, *put), "saved")
    assert (job["team"], job["safe_to_erase"]) == ("Production", True)
    assert (writer.get_balance(), writer.run_command("ls")["entries"]) == (10**9, [])
    client.run_command("put", *put)
    watch = ("watch", "add", card, "--into", "Film")
    client.run_command(*watch)
    expect_refusal(client, "already_exists", *watch, *TEAM)
    expect_refusal(writer, "permission_denied", "forget", "Film", *TEAM)
    reader.run_command(*TEAM, "get", f"Film/Day01/{card.name}", tmp_path / "copy")
    assert describe_tree(tmp_path / "copy") == describe_tree(card)

    client.run_command("team", "remove", "Production", writer.get_account())
    expect_refusal(writer, "permission_denied", "ls", *TEAM)
    assert writer.run_command("team", "list")["teams"] == []
    expect_refusal(client, "permission_denied", "team", "remove", TEAM[1], client.get_account())

    statement = ("wallet", "statement", *TEAM)
    text = subprocess.check_output(client.build_command(*statement, "--since", "2020-01", "--csv"))
    rows = csv.DictReader(text.decode("utf-8-sig").splitlines())
    assert [(row["name"], int(row["amount"]), row["member"]) for row in rows] == [
        ("", FUNDS, ""),
        ("'=Café", -job["paid_amount"], writer.get_account()),
    ]
    assert client.run_command("wallet", "balance", *TEAM)["balance"] == FUNDS - job["paid_amount"]
    assert client.run_command(*statement, "--until", "2020-01-31")["closing_balance"] == 0
    assert client.try_command(*statement, "--until", "2027-02-30").exit_status == 2
