# Another CSV file in `payouts/` blocks `reconcile`

Found by an independent tester (a model), operators' tools. `payout` skipped such files and `reconcile` did not. Both now do.

Test: `test_reconcile_ignores_other_csv_files`.
