# A kill hides a payment from a job's `--max-total`

**Found by:** an independent tester (a model), who killed the daemon as soon as the ledger showed a payment.

**Symptom:** A queued update with `--max-total 6700`, whose directory grew before the restart, spent 7,300. With replaced files it spent 8,700, and reported 6,500.
With an unchanged source, the amounts were right.

**Cause:** The job's charge is written after the ledger's answer, so the next run starts with the whole limit.

**Tests:** `test_max_total_covers_a_payment_just_before_a_kill`.

**Fix:** The job stores its remaining limit before each payment (efd87c39).

**Open:** Until a later run sends those chunks again, `paid_amount` lacks that payment: a job that had spent 2,200 showed 0.
