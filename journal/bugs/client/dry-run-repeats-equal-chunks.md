# `--dry-run` of zeros took minutes

**Found by:** an independent tester (a model), payments.

**Symptom:** 1.5 GiB took 458 s.

**Cause:** Each equal chunk asked the ledger again, one after another.

**Fix:** Equal chunks share one question.

**Tests:** `test_dry_run_asks_once_for_equal_chunks` in `tests/system/test_client_account.py`.
