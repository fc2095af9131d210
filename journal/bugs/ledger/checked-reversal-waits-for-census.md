# `reverse --amount` waits for the ledger's first census

**Found by** an independent tester (a model), ledger.

**Symptom.** After a start with all nodes silent, the command failed after 30 s with `ledger_unavailable`, and worked 20 s later.
It is a regression of the [refusal on a ledger of 0.2.0](previous-release-ignores-reversal-amount.md).

**Cause.** `check_conditional_reversal_supported` probes the ledger's release with `CountLiveNodes`, which waits for the census.

**Fix.** The probe sets `is_version_probe`, which the ledger answers at once.

**Test.** `tests/faults/operators/test_checked_reversal_needs_no_census.py`.
