# SAFE TO ERASE for an upload that a missing record had forgotten

**Found by:** an independent tester (a model), clients.

**Symptom:** After `forget`, a restore and a short outage of the nodes, `put --verify` in another home succeeded, but no home listed the upload.
The same happened when a `forget` record returned after its loss was accepted.

**Cause:** The verdict trusted an old entry in an incomplete catalog, and a command requested a missing record only once. New entries reused the revisions of absent records.

**Fix:** Each change and each verdict on an old entry requests the missing records again. While one is missing, the verdict needs an entry that the same command wrote.
A new entry skips one revision per absent record.

**Rejected:** Denying every verdict while a record is missing, which would block new cards.

**Cost:** While a record is missing, each such request takes up to 8 s, and `verify --source` or a repeated `put --verify` exits with 75.

**Limit:** An absent record that itself skipped revisions, after an earlier loss, can still exceed a new entry's revision (by the code; not run).

**Tests:** `test_put_during_outage_lists_no_forgotten_upload`, `test_missing_forget_record_denies_verdict`, `test_returned_record_does_not_override_later_verdict`.
