# A drive's own system files failed `get`

**Found by:** an independent tester (a model), client.

**Symptom:** `System Volume Information/IndexerVolumeGuid` of card and drive differed, which was `already_exists`.

**Cause:** Only an empty system directory of the upload was skipped.

**Fix:** A conflict in the files that describe a drive is a warning. One in deleted or recovered files is still a
failure, since they may be footage.

**Tests:** `tests/faults/client/test_card_is_fetched_to_drive_with_system_directory.py`.
