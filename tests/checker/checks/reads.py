"""P2: a read returns the right bytes or a clear error."""

from checker.check_result import CheckResult
from checker.record import describe_command, get_end_s, get_error_code
from checker.run import Run

MAX_READ_DELAY_S = 150
"""A lookup of 30 s, five retry budgets of 20 s, and one more for the manifest."""
MIN_DOWNLINK_SHARE = 0.02


def check_read_bytes(run: Run, check_result: CheckResult) -> None:
    """Every byte of output is right, and a read that succeeds is complete."""
    inputs = {event["upload"]: event["sha256"] for event in run.record.get_events("input")}
    trees = {
        upload["name"]
        for client in run.record.clients.values()
        for upload in client["uploads"]
        if upload["file_count"] > 1
    }
    for read in run.record.list_commands("get", "cat"):
        has_failed = read["exit_status"] != 0
        if read["operation"] == "cat":
            is_complete = has_failed or read["output_bytes"] == read["length"]
            is_right = is_complete and read["output_sha256"] == read["expected_sha256"]
        elif has_failed and (read["output_sha256"] is None or read["upload"] in trees):
            continue
        else:
            is_right = read["output_sha256"] == inputs[read["upload"]]
        check_result.require(is_right, f"wrong output of {describe_command(read)}")


def check_read_errors(run: Run, check_result: CheckResult) -> None:
    """A failed read names its error, which is never `not_found`: the upload was saved."""
    for read in run.record.list_commands("get", "cat"):
        if read["exit_status"] == 0 or read["killed_by"]:
            continue
        codes = {"unavailable", "overloaded", "network_unreachable", "ledger_unavailable"}
        check_result.require(get_error_code(read) in codes, describe_command(read))


def check_read_endings(run: Run, check_result: CheckResult) -> None:
    """No read hangs, also not one that the end of the timeline cuts off."""
    sizes = {event["upload"]: event["bytes"] for event in run.record.get_events("input")}
    for read in run.record.list_commands("get", "cat"):
        if client := run.record.clients.get(read["client"]):
            size_mbit = read.get("length", sizes[read["upload"]]) * 8e-6
            transfer_s = size_mbit / (MIN_DOWNLINK_SHARE * client["link"]["down_mbit"])
            running_s = run.record.measure_running_s(read, read["started"], get_end_s(read))
            check_result.require(running_s <= MAX_READ_DELAY_S + transfer_s, describe_command(read))
