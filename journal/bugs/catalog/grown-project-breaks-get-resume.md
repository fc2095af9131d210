# A `get` did not resume once its project had grown

**Found by:** an independent tester (a model), client.

**Symptom:** It failed with `already_exists`. `--update --mhl` then listed the old partial files as originals.

**Cause:** The staging directory, and with it the lock, was named after the link.

**Fix:** An output has one staging directory, whose markers are hashes of the link and of the command's argument.
Partial files are named after path and content. The staging entry of release 0.2.0 is adopted, and `--mhl` skips partial
entries.

**Cost:** An entry named `.larkspur-partial-tree` is
restored under an escaped name.

**Tests:** `tests/faults/client/test_get_resumes_after_project_grows.py`,
`RestoreTest.OnlyTheSameArgumentResumesUnderAnotherLink`, `RestoreTest.UploadMayContainAStagingDirectory`.
