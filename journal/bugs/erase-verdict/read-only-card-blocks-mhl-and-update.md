# Read-only directories blocked `--mhl` and `--update`

**Found by:** an independent tester (a model), client.

**Symptom:** Both ended with "Permission denied".

**Cause:** The modes were set before the generation was written, and nothing made an existing directory writable.

**Fix:** Modes come last. An existing directory that is read-only in the upload too is writable during the run, and a
marker lets a resumed run protect it again.

**Tests:** `tests/faults/client/test_read_only_card_allows_mhl_and_update.py`,
`RestoreTest.UnfinishedLastStepResumesAndProtectsDirectories`.
