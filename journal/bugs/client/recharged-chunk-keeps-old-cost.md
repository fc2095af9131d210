# A chunk that was charged again kept its old cost

**Found by:** an independent tester (a model), payments.

**Symptom:** A restore lost a payment, and the price rose. `ls` showed 600 for a debit of 1,400 (a regression).

**Cause:** The home relieved the earlier payer of the new price.

**Fix:** It relieves it of the price that it had recorded.

**Tests:** `tests/faults/payments/test_recharged_chunk_gets_new_cost.py`,
`StateDatabaseTest.ChargeAtAnotherPriceReplacesTheLostOne`.
