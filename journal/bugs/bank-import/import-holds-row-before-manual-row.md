# A deposit under the bank's id holds back another transfer

**Found by:** an independent tester (a model) of the ledger's fixes.

**Symptom:** in a newest-first export, an equal transfer above the hand-entered one was refused.

**Cause:** a regression of the check for hand-entered deposits: the deposit is linked only when its own row is reached.

**Fix:** the import tries its refused rows again after the recorded ones. A dry run links nothing beyond one batch of 100 rows, so it can
still name such a row.

**Tests:** `tests/faults/operators/test_manual_deposit_holds_no_other_row.py`.
