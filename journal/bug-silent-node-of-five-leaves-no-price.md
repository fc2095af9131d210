# A silent node of five leaves no price

**Found by:** a review of a related fix (a model).

**Symptom and cause:** the other four quote 100, 100, 136 and 136, so the median depends on the missing quote, and no variant has another group.

**Fix:** none has been tried yet.

**Tests:** `tests/faults/payments/test_silent_node_of_five_leaves_no_price.py`, which is expected to fail.
