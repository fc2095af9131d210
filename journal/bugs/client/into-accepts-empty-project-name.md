# `--into /Film` adds to a project without a name

**Found by:** an independent tester (a model).

**Symptom:** The card went into an upload named with a space.

**Cause:** The text before the first slash was not checked.

**Fix:** It is refused before anything is paid.

**Test:** `EditTest.ProjectPathWithoutNameIsRefused`.
