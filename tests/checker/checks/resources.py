"""Processes stay alive and within their memory limits."""

import math

from checker.check_result import CheckResult
from checker.ground_truth import Node
from checker.record import Json, describe_command
from checker.run import Run
from checker.transfer_metrics import get_rate_mbit

MAX_NODE_MEMORY_MIB = 64
BASE_CLIENT_MEMORY_MIB = 512
FIXED_CLIENT_MEMORY_MIB = 256
MAX_BUFFERED_S = 6
MAX_LOST_HOST_FRACTION = 0.1


def check_node_memory(run: Run, check_result: CheckResult) -> None:
    """No honest node passes 64 MiB."""
    for node in run.truth.nodes.values():
        if node.is_honest and (peak_mib := get_peak_memory_mib(run, node)):
            check_result.require(
                peak_mib <= MAX_NODE_MEMORY_MIB, f"{node.name}: {peak_mib:.1f} MiB"
            )


def check_client_memory(run: Run, check_result: CheckResult) -> None:
    """No client passes the larger of 512 MiB, and 256 MiB plus 6 s of its link's rate."""
    for command in run.record.list_commands("put", "repeated_put", "get", "cat"):
        if peak_mib := command.get("peak_rss_kib", 0) / 1024:
            limit_mib = _compute_client_memory_limit_mib(run, command)
            check_result.require(
                peak_mib <= limit_mib,
                f"{peak_mib:.0f} MiB, over {limit_mib:.0f}: {describe_command(command)}",
            )


def _compute_client_memory_limit_mib(run: Run, command: Json) -> float:
    direction = "down" if command["operation"] in ("get", "cat") else "up"
    verifiers = {verifier["name"]: verifier for verifier in run.record.plan["verifiers"]}
    rate_mbit = get_rate_mbit((run.record.clients | verifiers)[command["client"]], direction)
    buffered_mib = MAX_BUFFERED_S * rate_mbit * 125_000 / (1 << 20)
    return max(BASE_CLIENT_MEMORY_MIB, FIXED_CLIENT_MEMORY_MIB + buffered_mib)


def check_exits(run: Run, check_result: CheckResult) -> None:
    """No node or ledger exits unplanned, and SIGTERM ends a node with status 0."""
    check_result.case_count += len(run.record.get_events("node_started"))
    for event in run.record.get_events("unplanned_exit"):
        check_result.require(
            False,
            f"{event['target']} exited with {event['exit_status']} at {event['t']:.0f} s: "
            f"{event['log_tail'][-300:]}",
        )
    for node in run.truth.nodes.values():
        for action in node.list_actions("terminate"):
            status = action["result"].get("exit_status", 0)
            check_result.require(status == 0, f"{node.name} exited with {status} on SIGTERM")


def check_lost_hosts(run: Run, check_result: CheckResult) -> None:
    """At most a tenth of the node hosts have an incomplete log, which hides their violations."""
    host_count = len({node.plan["host"] for node in run.truth.nodes.values()})
    lost_count = len(run.record.get_events("host_lost"))
    check_result.require(
        lost_count <= math.ceil(MAX_LOST_HOST_FRACTION * host_count),
        f"{lost_count} of {host_count} node hosts were lost",
    )


def get_peak_memory_mib(run: Run, node: Node) -> float:
    final_usages = [action["result"] for action in node.list_actions("kill", "terminate")]
    sampled_kib = run.observations.nodes[node.name].get_maximum("peak_rss_kib")
    return max([sampled_kib, *(int(u.get("peak_rss_kib", 0)) for u in final_usages)]) / 1024
