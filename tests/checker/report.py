"""Runs every check. docs/testing/promises.md describes them under the same names."""

from collections.abc import Callable

from checker.checks import membership, payments, progress, reads, recovery, repair, resources, saved
from checker.metrics import compute_metrics
from checker.record import Json
from checker.run import Run
from checker.verdict import Verdict

FORMAT_VERSION = 1
MAX_EXAMPLE_COUNT = 20

CHECKS: dict[str, Callable[[Run, Verdict], None]] = {
    "P1.receipts": saved.check_receipts,
    "P1.group": saved.check_receipt_groups,
    "P1.stored": saved.check_receipts_are_stored,
    "P1.power_loss": saved.check_power_loss,
    "P1.retrievable": saved.check_retrievability,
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
    "P4.debits": payments.check_debits,
    "P4.rows": payments.check_payment_rows,
    "P4.stored_rows": payments.check_stored_chunks_are_paid,
    "P4.reported_amounts": payments.check_reported_amounts,
    "P4.repeated_put": recovery.check_repeated_uploads,
    "P4.books": payments.check_books,
    "P4.agreed_price": payments.check_agreed_prices,
    "P4.honest_price": payments.check_honest_prices,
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
}


def create_report(run: Run) -> Json:
    checks = {name: _describe_check(run, name) for name in CHECKS}
    has_failed = any(check["status"] == "failed" for check in checks.values())
    result = "failed" if has_failed else "passed"
    return {
        "version": FORMAT_VERSION,
        "result": result if run.record.summary["valid"] else "invalid",
        "invalid_reasons": run.record.summary["invalid_reasons"],
        "checks": checks,
        "metrics": compute_metrics(run),
    }


def run_check(run: Run, name: str) -> Verdict:
    verdict = Verdict()
    CHECKS[name](run, verdict)
    return verdict


def _describe_check(run: Run, name: str) -> Json:
    verdict = run_check(run, name)
    return {
        "promise": CHECKS[name].__doc__,
        "status": verdict.status,
        "case_count": verdict.case_count,
        "undecided_count": verdict.undecided_count,
        "violation_count": len(verdict.violations),
        "violations": verdict.violations[:MAX_EXAMPLE_COUNT],
    }
