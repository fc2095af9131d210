# A repeated `put --into` counted the card's cost twice

**Found by:** an independent tester (a model), payments.

**Symptom:** `ls` showed 2,000 for a debit of 1,000.

**Cause:** Adding to the catalog's cost and clearing the home's amount are two commits, and the first was not
idempotent.

**Fix:** Each unfinished upload has a random token. The entry that adds its payments states the token and the
amount, and a repetition adds only the rest. Uploads, additions and repairs share that code.

**Cost:** One added field of `CatalogEntry`.

**Tests:** `tests/faults/payments/test_interrupted_into_counts_project_cost_once.py`.
