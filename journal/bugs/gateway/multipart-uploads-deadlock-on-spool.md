# Concurrent multipart uploads deadlocked on the spool

**Found by:** an independent tester (a model), connectors.

**Symptom:** 24 uploads of 30 MiB through a spool of 24 MiB did not finish in 340 s. With parts that are no multiple of 1 MiB, 8 uploads
failed with `SlowDown`.

**Cause:** Any part that extended its upload's prefix could take the spool's reserve, also without a stream to drain it, and also if it then
had to wait for a successor that no longer fitted.

**Fix:** As in the banker's algorithm, an upload takes the reserve only if it has a stream, and if the part drains by itself or the upload
keeps room for two of its largest parts. A stream whose next part is arriving keeps its slot.

**Cost:** In a full spool fewer uploads proceed at once.

**Tests:** `tests/faults/connectors/test_concurrent_multipart_uploads_exceed_spool.py`.
