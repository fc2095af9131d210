# A returning first record renames a living project, or takes a later name

**Found by:** an independent tester (a model), nodes. The first two symptoms were regressions of the fix for [a returned version](returned-version-takes-name.md).

**Symptom:** A project that the team had continued or saved again became `Film (detached)`, so `get Untitled` gave another card. An owner's returning upload, version or `rename` took the name of a writer's later one.

**Cause:** The returned upload got its suffix at its own early sequence, and all later records of it inherited that name. The rule did not apply to owners' records.

**Fix:** Such an upload's name is provisional: the first record that was not lost, and repeats or continues it, gives it the name that it had in the absence. An owner's lost records follow the same rules, and a lost `rename` is
ignored if its loss was accepted or its name was used meanwhile.

**Rejected:** Dropping the returned record if another continues it. A writer could then hide its cards with a version that nobody compares.

**Cost:** A writer can name such an upload once.

**Regression, found by another tester (a model):** An owner's middle version was then detached although a surviving one built on it, so the name kept an older project. A writer's always had been.
Such a version now counts again unless its base was continued in its absence (`test_returned_middle_version_keeps_project_whole`).

**Tests:** `ReturnedNameTest.*`, `tests/faults/client/test_returned_first_record_keeps_later_names.py`. `TeamModelTest` now also erases the records from the nodes before a restore.
