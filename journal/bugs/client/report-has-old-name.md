# A report named a renamed upload by its old name

**Found by:** an independent tester (a model), plain use.

**Symptom:** After `rename`, `verify NAME --report` had a name that may be another upload's.

**Cause:** It took the name of the root entry.

**Fix:** It takes the name in the catalog.

**Tests:** `EraseVerdictTest.ReportHasThePresentNameOfTheUpload`, `tests/faults/client/test_report_names_renamed_upload.py`.
