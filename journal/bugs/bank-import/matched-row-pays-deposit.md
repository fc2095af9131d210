# The replay of a matched row got its deposit paid out

**Found by** an independent tester (a model) of the ledger's fixes.

**Symptom.** After two restores, `payout` paid 1,100,000 spent units (a regression of 7f047c8).

**Cause.** The row's change had a deficit of 0, which the replay took for that of the deposit.

**Fix.** Such a change states no deficit, and does not mark its entry as recovered.

**Tests.** `tests/faults/operators/test_matched_row_pays_no_deposit.py`.
