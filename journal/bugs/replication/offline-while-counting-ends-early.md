# `put` waited for the network only while saving

**Found by:** an independent tester (a model), payments.

**Symptom:** An outage in the phase `counting` ended the command after 6 minutes instead of 12 hours.

**Cause:** Only the saving sink enabled the wait.

**Fix:** `put` enables it at its start, and `repair` before it checks the funds.

**Tests:** `tests/faults/payments/test_put_waits_when_offline_while_counting.py`, `RetryPolicyTest` for the wait
itself.
