# A repeated `put --into NAME@ID` created a new project

**Found by:** an independent tester (a model), client.

**Symptom:** The second run saved both cards in a project that was literally named `Film@bf4e0e8f`.

**Cause:** The ID is a hash of the link, which each addition changes.

**Fix:** The ID of an earlier link leads to the project too, in every command. `--into` refuses an unknown
name of that form.

**Tests:** `tests/faults/client/test_into_with_id_forks_no_project.py`,
`CatalogIndex.IdOfEarlierLinkFindsProject`.
