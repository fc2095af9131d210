# `put` kept paying while all transfers failed

**Found by:** an independent tester (a model), payments.

**Symptom:** With all nodes dead, 96 chunks ended prepaid.

**Cause:** A chunk left the lead when its transfer started, so each failure admitted another payment.

**Fix:** A chunk whose delivery has failed counts toward the lead again until it is saved, also across the end
of its retry budget.

**Cost:** Many stalled groups at once now pause the other chunks sooner.

**Tests:** `tests/faults/payments/test_outage_pays_only_seconds_ahead.py`,
`PaymentTest.PaymentsStopWhileTransfersFail`.
