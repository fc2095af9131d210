# An outage was reported as damage

**Found by:** an independent tester (a model), client.

**Symptom:** `verify` recorded "damaged" with no chunk missing.

**Cause:** A failed fetch of the manifest counted as its loss.

**Fix:** Such a chunk is probed first. If a holder proves it, the manifest is listed again, and if the holders cannot be
asked there is an error and no verdict.

**Tests:** `tests/faults/client/test_brief_outage_marks_no_upload_damaged.py`.
