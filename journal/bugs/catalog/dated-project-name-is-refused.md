# `put --into Shoot@20270108` could not create a project

**Found by:** an independent tester (a model), client.

**Symptom:** It failed with `not_found`, even with an empty catalog.

**Cause:** Any 8 hexadecimal digits after `@` counted as an ID.

**Fix:** Such a name is refused only if an upload has that ID, or the name before the `@`.

**Tests:** `tests/faults/client/test_dated_project_name_is_accepted.py`.
