# A restore made a corrected deposit payable

**Found by** an independent tester (a model) of the change log.

**Symptom.** The payout included earnings that an upload had spent before the correction.

**Cause.** A correction logged no deficit.

**Fix.** It logs the account's spent earnings.

**Tests.** `tests/faults/operators/test_restore_pays_out_no_corrected_deposit.py`.
