# S3 listed a key that tools could not request

**Found by:** two independent testers (models), reports and clients.

**Symptom:** For a file of `put` whose name is not UTF-8, `aws s3 sync` got `NoSuchKey`, and `aws s3 rm --recursive` succeeded but left it.

**Cause:** Tools decode the listed bytes with U+FFFD for each invalid one, and request that other key.

**Fix:** `GetObject` and `HeadObject` take an absent key with U+FFFD for the only name that decodes to it. Several such names, and a deletion,
get `InvalidRequest` with the command to use.

**Cost:** Such a request reads its whole directory.

**Tests:** `tests/faults/connectors/test_s3_reads_name_that_is_not_utf8.py`.
