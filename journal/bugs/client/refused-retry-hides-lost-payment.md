# `put` reported no payment after a lost answer and a refused retry

**Found by:** an independent tester (a model), repair.

**Symptom:** The account was debited 1,400 units. The answer was lost, another computer rotated the key, and `put` ended with `permission_denied` and no `unconfirmed_amount`.

**Cause:** Every result removed a batch from `unconfirmed_amount`, although such a refusal says nothing about earlier attempts.

**Fix:** A batch that has been sent stays unconfirmed unless the ledger has judged its payments. This also covers a removal from a team, a lowered role, and an answer whose proofs are invalid.

**Failed attempt:** Keeping it only after a failed attempt of the ledger's client. The transport repeats a request on a stale connection by itself, so that client saw none.

**Cost:** A batch whose only attempt was refused that way is reported as unconfirmed too.

**Test:** `test_lost_payment_answer_is_reported_after_rotation`.
