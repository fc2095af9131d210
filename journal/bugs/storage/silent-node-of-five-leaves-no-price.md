# A silent node of five left no price

**Found by:** a review of a related fix (a model).

**Symptom:** The other four quoted 100, 100, 136 and 136, and no upload succeeded.

**Cause:** The median depended on the missing quote, and no variant has another group.

**Fix:** In a network with one group, one missing quote counts as a refusal, so the price is the third lowest of the
four. A majority has signed for that price or less. The silent node could force it by signing a refusal, and it is the
price of the four after its eviction. Omitting a quote can only raise it. The client waits until the member has failed
twice, and the ledger accepts it only if its census has no further node.

**Rejected:** The lower candidate, which a payer could reach by omitting a high quote. The same rule in larger networks,
where a variant finds an exact price.

**Cost:** While an honest member is silent, a chunk can cost more than with its quote.

**Tests:** `tests/faults/payments/test_upload_succeeds_with_one_silent_node_of_five.py`.
