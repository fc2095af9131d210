# The ledger charged four times `--max-price`

**Found by:** an independent tester (a model), payments.

**Symptom:** In a network of five nodes with the quotes 100, 100, 100, 424 and 424, a cheap node was revoked during an upload. The rest cost 424 a chunk, and `put` succeeded.

**Cause:** A payment stated no price. The ledger dropped the revoked node's quote, and in a network of one group a missing quote counts as a refusal.

**Fix:** Each chunk has `max_price`, above which the ledger refuses with `no_agreement`, whatever has changed its result. For clients that send none, a dropped quote no longer counts as a refusal.
A client that is charged more by an older ledger records the charge, and stops. `--max-total` holds as well, since it reserves the agreed prices.

**Cost:** One new field. Such an upload fails with `no_agreement` or `price_too_high`. Earlier charges stay: they were real payments to the nodes, and `receipts` shows their prices.

**Tests:** `test_dropped_quote_keeps_max_price`, `PaymentTest.ChargesNoMoreThanTheAgreedPrice`.
