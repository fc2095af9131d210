# A repeated reversal took back the corrected deposit

**Found by** an independent tester (a model), operators.

**Symptom.** The treasurer repeated the import and the reversal, but not the mistyped deposit. The balance was
0.

**Cause.** `reverse` names a deposit by a reference and an ordinal, which a restore shifts.

**Fix.** During a restore, reversing a deposit that is younger than the backup needs `--account` and
`--amount`, which must match.

**Tests.** `AccountTest.RepeatedReversalSparesCorrectedDeposit`,
`tests/faults/operators/test_replayed_reversal_keeps_corrected_deposit.py`.
