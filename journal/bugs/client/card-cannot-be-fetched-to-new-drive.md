# A drive's own system files failed `get`

**Found by:** an independent tester (a model), client.

**Symptom:** `System Volume Information/IndexerVolumeGuid` of card and drive differed, which was `already_exists`.

**Cause:** Only an empty system directory of the upload was skipped.

**Fix:** A conflict in the files that describe a drive is a warning. One in deleted or recovered files is still a
failure, since they may be footage.

**Tests:** `tests/faults/client/test_card_cannot_be_fetched_to_new_drive.py`.
