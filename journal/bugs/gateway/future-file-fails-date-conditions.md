# A clip with a time in the future was "another version"

**Found by** an independent tester (a model), connectors.

**Symptom.** A download that resumed by date got 412, or the whole file.

**Cause.** The time was limited to the present, and that moving value was the validator.

**Fix.** Such a file has no `Last-Modified` until its time has passed. Its entity tag remains.

**Tests.** `tests/faults/connectors/test_future_file_passes_date_conditions.py`;
`test_last_modified_is_never_in_the_future`.
