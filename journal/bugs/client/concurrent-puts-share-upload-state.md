# A second `put` of a running upload got no `busy`

**Found by:** an independent tester (a model), client.

**Symptom:** Both commands sent the file, and two streams shared one cost.

**Cause:** An upload had no lock, and all streams had one row.

**Fix:** A source of one path and size is locked while it is saved. Each stream has its own row.

**Tests:** `tests/faults/client/test_concurrent_puts_share_no_upload_state.py`.
