# S3 resumed a download with the bytes of another object of the same second

**Found by:** a reviewer (a model), by reading.

**Symptom:** `If-Unmodified-Since` and a date in `If-Range` passed after the key had got another object with the same `Last-Modified`.

**Cause:** Only `If-Modified-Since` asked whether the date was ambiguous.

**Fix:** All three use that one check. It now reads only the versions before the edits of a path that has the key, so that edits of other keys neither cost reads nor reach its limit of 256.

**Rejected:** Giving the later object the next second. A sync tool would then miss a file that was edited during that second.

**Cost:** Such an object fails `If-Unmodified-Since` also with its own date. `If-Match` works.

**Tests:** `tests/faults/connectors/test_object_of_same_second_fails_date_conditions.py`.
