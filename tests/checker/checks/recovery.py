"""The secret alone brings back every link, and makes a repeated upload free and trustworthy."""

from checker.record import Json, describe_command
from checker.run import Run
from checker.statements import StatementError, verify_attestation
from checker.verdict import Verdict


def check_catalogs(run: Run, verdict: Verdict) -> None:
    """A home that was recovered from the secret lists the link of every saved upload."""
    catalogs = {command["client"]: command for command in run.record.list_commands("catalog")}
    for put in run.record.list_commands("put"):
        if put["exit_status"] == 0 and (catalog := catalogs.get(put["client"])):
            entries = catalog["stdout"]["entries"] if catalog["exit_status"] == 0 else []
            verdict.require(
                put["stdout"]["link"] in [entry["link"] for entry in entries],
                f"{put['upload']} is not in the output of {describe_command(catalog)}",
            )


def check_repeated_uploads(run: Run, verdict: Verdict) -> None:
    """A `put` of a saved source from a recovered home gives the same link and pays nothing."""
    outputs = {put["upload"]: put["stdout"] for put in run.record.list_commands("put")}
    for put in run.record.list_commands("repeated_put"):
        output = put["stdout"] if put["exit_status"] == 0 else {}
        verdict.require(
            output.get("link") == outputs[put["upload"]]["link"] and output["paid_amount"] == 0,
            f"{describe_command(put)}: {put['stdout']}",
        )


def check_repeated_receipts(run: Run, verdict: Verdict) -> None:
    """A repeated `put` gets a majority of receipts, and none for a copy that was corrupted."""
    for command in run.record.list_commands("repeated_receipts"):
        if command["exit_status"] != 0:
            verdict.require(False, describe_command(command))
            continue
        begin_s = max(
            put["started"]
            for put in run.record.list_commands("repeated_put")
            if put["upload"] == command["upload"] and put["started"] < command["started"]
        )
        for item in command["stdout"]["chunks"]:
            try:
                _check_receipts(run, verdict, item, begin_s)
            except StatementError as error:
                verdict.require(False, f"chunk {item['address'][:12]}: {error}")


def _check_receipts(run: Run, verdict: Verdict, item: Json, begin_s: float) -> None:
    address = item["address"]
    receipts = (
        verify_attestation(run.parameters, "Receipt", receipt) for receipt in item["receipts"]
    )
    signer_ids = {receipt.node_id for receipt in receipts if receipt.address == address}
    signers = [run.truth.nodes_by_id[node_id] for node_id in signer_ids]
    false_signers = [node.name for node in signers if run.has_lost_chunk(node, address, begin_s)]
    verdict.require(
        len(signers) >= run.parameters.majority and not false_signers,
        f"chunk {address[:12]} has {len(signers)} receipts; without a copy: {false_signers}",
    )
