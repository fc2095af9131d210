# `repair --all` did not supply superseded records or those of `forget`

**Found by:** an independent tester (a model), clients.

**Symptom:** After a restore, names stayed blocked although a home with every record had run `repair --all`.
With a missing middle record, `get NAME` reported an ambiguous name instead of the missing record.

**Cause:** The repair stored only key records and the newest record of each listed upload. `resolve_location` returned the ambiguity before `check_listing`.

**Fix:** The repair ends by sending every decrypted record to the ledger and the nodes. The error of `check_listing` takes precedence.

**Cost:** One ledger request and one free store per record in each `repair --all`, 16 at a time. If one fails, the command exits with 75.

**Tests:** `test_repair_supplies_forget_record`, `test_repair_supplies_superseded_record`, `test_missing_record_is_not_reported_as_ambiguous_name`.
