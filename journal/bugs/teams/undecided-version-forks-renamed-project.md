# After an outage, `put --into` forks a renamed project

**Found by:** an independent tester (a model), teams.

**Symptom:** `put --into Movie` announced a new project, although an owner had renamed `Film` to `Movie`.

**Cause:** The rename was deferred behind an undecided version, and `find_name` took no match as final.

**Fix:** The index keeps the names of undecided versions and of an owner's deferred records. `find_name` fails for them, and for those with a suffix that the decision may give. This also covers `get`, `rename` and S3.

**Rejected:** Failing every unknown name. One withheld manifest would then stop all new projects.

**Test:** `test_undecided_version_forks_no_renamed_project`, `TeamOutageTest.AdditionWaitsForDeferredRename`, `NamesOfDeferredRecordsFailTemporarily`.
