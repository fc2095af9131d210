"""Processes stay alive and within their memory limits."""

import math

from checker.check_result import CheckResult
from checker.ground_truth import Node
from checker.record import describe_command
from checker.run import Run

MAX_NODE_MEMORY_MIB = 64
MAX_CLIENT_MEMORY_MIB = 512
MAX_LOST_HOST_FRACTION = 0.1


def check_node_memory(run: Run, check_result: CheckResult) -> None:
    """No honest node passes 64 MiB."""
    for node in run.truth.nodes.values():
        if node.is_honest and (peak_mib := get_peak_memory_mib(run, node)):
            check_result.require(
                peak_mib <= MAX_NODE_MEMORY_MIB, f"{node.name}: {peak_mib:.1f} MiB"
            )


def check_client_memory(run: Run, check_result: CheckResult) -> None:
    """No client passes 512 MiB."""
    for command in run.record.list_commands("put", "repeated_put", "get", "cat"):
        if peak_mib := command.get("peak_rss_kib", 0) / 1024:
            check_result.require(
                peak_mib <= MAX_CLIENT_MEMORY_MIB,
                f"{peak_mib:.0f} MiB: {describe_command(command)}",
            )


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
