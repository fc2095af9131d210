"""The secret alone brings back every link, and makes a repeated upload free and trustworthy."""

from checker.check_result import CheckResult
from checker.copies import has_lost_chunk
from checker.record import Json, describe_command
from checker.run import Run
from checker.statements import StatementError, verify_attestations


def check_catalogs(run: Run, check_result: CheckResult) -> None:
    """A home that was recovered from the secret lists the link of every saved upload."""
    catalogs = {command["client"]: command for command in run.record.list_commands("catalog")}
    for put in run.record.list_commands("put"):
        if put["exit_status"] == 0 and (catalog := catalogs.get(put["client"])):
            entries = catalog["stdout"]["entries"] if catalog["exit_status"] == 0 else []
            check_result.require(
                put["stdout"]["link"] in [entry["link"] for entry in entries],
                f"{put['upload']} is not in the output of {describe_command(catalog)}",
            )


def check_repeated_uploads(run: Run, check_result: CheckResult) -> None:
    """A `put` of a saved source from a recovered home gives the same link and pays nothing."""
    puts = run.record.list_commands("put")
    outputs = {put["upload"]: put["stdout"] for put in puts if put["exit_status"] == 0}
    for put in run.record.list_commands("repeated_put"):
        output = put["stdout"] if put["exit_status"] == 0 else {}
        check_result.require(
            output.get("link") == outputs[put["upload"]]["link"] and output["paid_amount"] == 0,
            f"{describe_command(put)}: {put['stdout']}",
        )


def check_repeated_receipts(run: Run, check_result: CheckResult) -> None:
    """A repeated `put` gets a majority of receipts, and none for a copy that was corrupted."""
    for command in run.record.list_commands("repeated_receipts"):
        if command["exit_status"] != 0:
            check_result.require(False, describe_command(command))
            continue
        begin_s = max(
            put["started"]
            for put in run.record.list_commands("repeated_put")
            if put["upload"] == command["upload"] and put["started"] < command["started"]
        )
        for item in command["stdout"]["chunks"]:
            try:
                _check_receipts(run, check_result, item, begin_s)
            except StatementError as error:
                check_result.require(False, f"chunk {item['address'][:12]}: {error}")


def _check_receipts(run: Run, check_result: CheckResult, item: Json, begin_s: float) -> None:
    address = item["address"]
    receipts = verify_attestations(run.parameters, "Receipt", item["receipts"])
    signer_ids = {receipt.node_id for receipt in receipts if receipt.address == address}
    signers = filter(None, map(run.truth.nodes_by_id.get, signer_ids))
    false_signers = [node.name for node in signers if has_lost_chunk(run, node, address, begin_s)]
    check_result.require(
        len(signer_ids) >= run.parameters.majority and not false_signers,
        f"chunk {address[:12]} has {len(signer_ids)} receipts; without a copy: {false_signers}",
    )
