# The S3 endpoint differed from S3 in a copy's source, an object's time and presigned URLs

**Found by:** an independent tester (a model), connectors.

**Symptom:** `s5cmd mv` of a key with a space copied another object. `aws s3 sync` never sent a clip that was edited during its upload. A
presigned `PutObject` with metadata got 501.

**Cause:** `+` in `x-amz-copy-source` stayed a plus sign. An object was dated by its completion. Only headers were read for `x-amz-*`.

**Fix:** `+` is a space there. An object is dated by the start of its upload. After the signature's check, a presigned URL's `x-amz-*`
parameters become headers, except for the checksum of an empty body that the SDK for JavaScript always adds.

**Tests:** `tests/faults/connectors/test_copy_source_decodes_plus_as_space.py`,
`tests/faults/connectors/test_sync_uploads_file_edited_during_multipart_upload.py`,
`tests/faults/connectors/test_presigned_put_accepts_signed_parameters.py`.
