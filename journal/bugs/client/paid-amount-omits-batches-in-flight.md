# A failed `put` reported less than it paid

**Found by:** an independent tester (a model), payments.

**Symptom:** `paid_amount` was 2,200 for a debit of 2,500.

**Cause:** The first error or signal ended the source while other batches were unanswered.

**Fix:** A failed source waits up to 30 s for those answers. A signal stops further payments and waits up to 3
s. What is still unanswered is reported as `unconfirmed_amount`.

**Cost:** Ctrl-C can take 3 s while the ledger is down.

**Tests:** `tests/faults/payments/test_paid_amount_includes_batches_in_flight.py`,
`PaymentTest.SettledStatisticsIncludeTheBatchesOfCancelledCalls`.
