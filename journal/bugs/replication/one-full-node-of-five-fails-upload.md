# One full node of five left every group without a price

**Found by:** a review of the project's records (a model).

**Symptom:** Quotes of 100, 100, 136 and 136 and one refusal gave `unavailable`.

**Cause:** An unsigned refusal is a quote of unknown price.

**Fix:** A full node that a client asks directly signs a refusal, which counts as a quote at the ceiling. A
majority of the counted quotes must be no refusals.

**Cost:** Two added wire fields. A dishonest or older node of exactly five can still leave unequal prices
undecided: the ledger cannot tell its silence from a payer who omits its quote.

**Tests:** `tests/faults/payments/test_upload_succeeds_with_one_full_node_of_five.py`,
`PaymentTest.TheRefusalOfAFullMemberCountsAsTheCeiling`.
