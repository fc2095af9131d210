# A payout that the bank had never seen blocked `reconcile`

**Found by** an independent tester (a model), money.

**Symptom.** `reconcile --no-payouts --discard-missing-payouts` recorded the payout from `payouts/`, for good, and then refused because of it. With the export in a treasurer's directory, each later `payout` advised another `reconcile`, which changed nothing.

**Cause.** The command imported every export before it compared with `--last-payout`, and no message named the file.

**Fix.** It refuses a later payout that the database lacks before it records any. Both errors name the file, and when to delete it.

**Test.** `test_payout_unknown_to_bank_blocks_no_restore`.

**Second fix.** Without the file of `--last-payout`, nothing was checked, as another tester (a model) showed. The number now comes from the ledger, in an added wire field, and an unknown reference records nothing (`test_reconcile_without_last_file_records_no_later_payout`).
