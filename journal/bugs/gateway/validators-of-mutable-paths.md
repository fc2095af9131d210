# By name, a replaced clip passed date conditions, and an unchanged one changed its ETag

**Found by:** an independent tester (a model), clients.

**Symptom:** After `rm` and `mv`, an older clip got 304 and 206 for the date of the one before. An addition beside a clip made its
resumption fail.

**Cause:** The date was the camera's, which can fall at a mutable path. The ETag hashed the location of the record.

**Fix:** By name, the gateway counts each past date but the file's own as modified, and ignores a date in `If-Range`. S3 compares the object
with the one in the bucket's version at that date. Both derive the ETag from the content's keys.

**Cost:** The gateway's ETags change once.

**Tests:** `tests/faults/connectors/test_replaced_clip_fails_date_conditions.py`,
`tests/faults/connectors/test_unchanged_clip_keeps_its_entity_tag.py`, `tests/faults/connectors/test_s3_changes_take_effect_once.py`.

**Second fix:** Two clips of the same second passed each other's date, which was reproduced from this lead. By name, the gateway now gives no 304 and no range for a date alone. S3 ignores an `If-Modified-Since` that
another object of the key has had too.

**Found in the first fix, by another tester (a model):** A key that had returned to its earlier object passed. S3 now also compares the version
before each later edit, and counts the key as modified after 256 edits (`test_rolled_back_object_fails_date_conditions.py`).

**Found by a third tester (a model), clients:** After two `rename`s had exchanged a bucket for an older project, S3 compared with that project's past. A date from before the bucket got its name now counts as modified
(`test_renamed_bucket_fails_date_conditions.py`). The first attempt compared only the name of a link's first entry. A fourth tester (a model) found that it refused every later date, and missed a name that had
returned; the revision of the renaming entry has the time (`test_renamed_bucket_passes_later_dates.py`).
