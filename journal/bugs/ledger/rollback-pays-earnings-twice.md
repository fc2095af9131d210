# Earnings were paid out twice after a rollback

**Found by** a review of the project's records (a model).

**Symptom.** 400,000 units were earned and 800,000 paid out.

**Cause.** The exported files, which were the only evidence of a payout, went back with the books.

**Fix.** A payout is confirmed only after its number is in a [checkpoint](../../decisions/ledger-checkpoints.md). Payouts stay
frozen until the books have that number.

**Tests.** `CatchUpTest.OldDiskCatchesUpBeforeItsFirstAnswer`, `ModelTest`,
`tests/faults/operators/test_rollback_pays_earnings_once.py`.
