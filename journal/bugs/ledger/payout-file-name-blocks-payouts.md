# `payouts/2027_01.csv` stopped all payouts

**Found by** an independent tester (a model), operators.

**Symptom.** `payout` claimed that payout 2027 had been exported.

**Cause.** The number came from the file's name.

**Fix.** It comes from the column `payout_number`. `payout` also checks its rows against the total before it
exports them.

**Tests.** `tests/faults/operators/test_payout_file_name_blocks_no_payout.py`.
