"""Runs every check. docs/testing/promises.md describes them under the same names."""

from collections.abc import Callable
from fnmatch import filter as filter_names

from checker.check_result import CheckResult
from checker.checks import (
    content,
    membership,
    payments,
    prices,
    progress,
    reads,
    recovery,
    repair,
    resources,
    restarts,
    retrieval,
    saved,
)
from checker.grace import ALL_GRACES
from checker.metrics import compute_metrics
from checker.record import Json, RecordError
from checker.run import Run

FORMAT_VERSION = 2
MAX_EXAMPLE_COUNT = 20
HOST_FAULT_KINDS = ("host_late", "host_resumed", "host_lost")

CHECKS: dict[str, Callable[[Run, CheckResult], None]] = {
    "P1.receipts": saved.check_receipts,
    "P1.group": saved.check_receipt_groups,
    "P1.stored": saved.check_receipts_are_stored,
    "P1.power_loss": saved.check_power_loss,
    "P1.retrievable": retrieval.check_retrievability,
    "P1.handoff": retrieval.check_handoffs,
    "P1.deletions": saved.check_deletions,
    "P1.verified_holders": saved.check_verified_holders,
    "P1.repeated_receipts": recovery.check_repeated_receipts,
    "P1.catalog": recovery.check_catalogs,
    "P2.bytes": reads.check_read_bytes,
    "P2.errors": reads.check_read_errors,
    "P2.endings": reads.check_read_endings,
    "P3.repair": repair.check_promised_repair,
    "P3.repair_120_s": repair.check_expected_repair,
    "P3.standbys": repair.check_standbys,
    "P3.stores": repair.check_final_stores,
    "P3.destinations": repair.check_copy_destinations,
    "P3.restart_traffic": repair.check_restart_traffic,
    "P3.mass_restart": restarts.check_mass_restarts,
    "P4.debits": payments.check_debits,
    "P4.rows": payments.check_payment_rows,
    "P4.content": content.check_paid_content,
    "P4.stored_rows": payments.check_stored_chunks_are_paid,
    "P4.reported_amounts": payments.check_reported_amounts,
    "P4.repeated_put": recovery.check_repeated_uploads,
    "P4.books": payments.check_accounts,
    "P4.agreed_price": prices.check_agreed_prices,
    "P4.honest_price": prices.check_honest_prices,
    "P4.surplus_price": prices.check_surplus_prices,
    "P5.endings": progress.check_upload_endings,
    "P5.success": progress.check_upload_success,
    "P5.silence": progress.check_silence,
    "P5.delay_reasons": progress.check_delay_reasons,
    "P5.sent_bytes": progress.check_sent_bytes,
    "P5.goodput": progress.check_overload_goodput,
    "admission.tables": membership.check_undialable_peers,
    "admission.states": membership.check_undialable_states,
    "admission.withdrawal": membership.check_withdrawals,
    "admission.withdrawn_peers": membership.check_withdrawn_peers,
    "liveness.evictions": membership.check_eviction_counts,
    "lookups.exact": membership.check_lookups,
    "liveness.active": membership.check_healthy_states,
    "liveness.healthy_peers": membership.check_healthy_peers,
    "liveness.dead_peers": membership.check_dead_peers,
    "liveness.returned_peers": membership.check_returned_peers,
    "liveness.failed_disks": membership.check_failed_disks,
    "resources.node_memory": resources.check_node_memory,
    "resources.client_memory": resources.check_client_memory,
    "resources.exits": resources.check_exits,
    "resources.hosts": resources.check_lost_hosts,
}


def create_report(run: Run) -> Json:
    required_names = expand_check_names(run.record.plan["scenario"]["required_checks"])
    checks = {name: _describe_check(run, name, name in required_names) for name in CHECKS}
    failed_names = [name for name, check in checks.items() if _fails_run(check)]
    result = "failed" if failed_names else "passed"
    host_faults = [e for kind in HOST_FAULT_KINDS for e in run.record.get_events(kind)]
    return {
        "version": FORMAT_VERSION,
        "result": result if run.record.summary["valid"] else "invalid",
        "invalid_reasons": run.record.summary["invalid_reasons"],
        "failed_checks": failed_names,
        "host_faults": [{key: e[key] for key in ("kind", "host", "t")} for e in host_faults],
        "grace_periods": {
            grace.name: {
                "bound_s": grace.bound_s,
                "case_count": sum(c["grace_counts"].get(grace.name, 0) for c in checks.values()),
            }
            for grace in ALL_GRACES
        },
        "checks": checks,
        "metrics": compute_metrics(run),
    }


def run_check(run: Run, name: str) -> CheckResult:
    check_result = CheckResult()
    CHECKS[name](run, check_result)
    return check_result


def expand_check_names(patterns: list[str]) -> set[str]:
    """`patterns` are a scenario's `required_checks`, which may contain `*`."""
    if not patterns:
        raise RecordError("the scenario has no required_checks")
    if unknown_patterns := [p for p in patterns if not filter_names(CHECKS, p)]:
        raise RecordError(f"required_checks {unknown_patterns} match no check")
    return {name for pattern in patterns for name in filter_names(CHECKS, pattern)}


def _fails_run(check: Json) -> bool:
    if check["status"] == "not_exercised":
        return bool(check["is_required"])
    return bool(check["status"] != "passed")


def _describe_check(run: Run, name: str, is_required: bool) -> Json:
    check_result = run_check(run, name)
    return {
        "promise": CHECKS[name].__doc__,
        "status": check_result.status,
        "is_required": is_required,
        "case_count": check_result.case_count,
        "grace_counts": {grace.name: count for grace, count in check_result.grace_counts.items()},
        "undecided_count": check_result.undecided_count,
        "violation_count": len(check_result.violations),
        "violations": check_result.violations[:MAX_EXAMPLE_COUNT],
    }
