# An exclusion left half of an ASC MHL history

**Found by:** an independent tester (a model), drives.

**Symptom:** With `--exclude '*.xml'`, the copy had no chain file, counted as corrupt, and was not uploaded. Names that XML cannot
hold also gave a corrupt generation.

**Cause:** Patterns applied to the files of a history one by one, and a failed generation discarded the verified copy.

**Fix:** Only a pattern for the directory `ascmhl` excludes its chain file and generations. A copy that lacks only its generation
fails, but supplies the upload. The generation omits such names.

**Cost:** An upload of 0.4.0 with half a history differs from its source in `verify --source`, until it is saved again.

**Tests:** `tests/faults/client/test_copy_with_excluded_history_file_is_uploaded.py`;
`CopiedCardTest.NamesThatXmlCannotHaveLeaveAValidHistory`.
