"""A restart of many nodes with their disks is quick, and moves almost nothing."""

from checker.check_result import CheckResult
from checker.run import Run

MAX_ACTIVATION_DELAY_S = 120
MAX_RETURN_DURATION_S = 120
MAX_MOVED_SHARE = 0.02


def check_mass_restarts(run: Run, check_result: CheckResult) -> None:
    """Judges each fault whose nodes return over a period."""
    for index, fault in enumerate(run.record.plan["scenario"]["faults"]):
        if not fault.get("recovery_spread_s") or fault["disk"] != "intact":
            continue
        actions = [a for a in run.record.get_events("action") if a["fault_index"] == index]
        begin_s = min(action["started"] for action in actions)
        end_s = max(action["started"] for action in actions) + MAX_ACTIVATION_DELAY_S
        restarted_names = {action["target"] for action in actions}
        stored_bytes = moved_bytes = 0
        for node in run.truth.nodes.values():
            status = run.observations.nodes[node.name].status
            band_counts = [status["position_count"].get_value(t) for t in (begin_s, end_s)]
            check_result.require(
                band_counts[0] == band_counts[1],
                f"{node.name} has {band_counts[1]} of {band_counts[0]} bands at {end_s:.0f} s",
            )
            stored_bytes += status["stored_bytes"].get_value(begin_s) or 0
            moved_bytes += status["repair_fetched_bytes"].get_value(end_s) or 0
            if node.name not in restarted_names:
                moved_bytes -= status["repair_fetched_bytes"].get_value(begin_s) or 0
        if fault["recovery_spread_s"] <= MAX_RETURN_DURATION_S:
            check_result.require(
                moved_bytes < MAX_MOVED_SHARE * stored_bytes,
                f"faults[{index}] moved {moved_bytes} of {stored_bytes} stored bytes",
            )
