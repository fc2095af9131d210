# A majority check without an answer was not repeated

**Found by:** an independent tester (a model), membership.

**Symptom and cause:** Nodes with an old history started in a minority while they could not reach the ledger. They asked only once, and attested from then on.

**Fix:** They ask until the ledger answers. A [later fix](old-history-attests-without-ledger.md) also keeps them from attesting until then.

**Tests:** `test_unanswered_majority_check_is_repeated.py`.
