# A team's `put --into` ends after 25 s of an outage

**Found by:** an independent tester (a model), teams.

**Symptom:** Status 75 despite `--retry-for 10m`, with the advice to detach the version.

**Cause:** Nothing validated an undecided record again within a command.

**Fix:** `Catalog::retry_undecided_records` repeats a lookup or a change. The project is checked before its new root is paid.

**Test:** `test_team_put_waits_for_undecided_version`, `TeamOutageTest.AdditionWaitsForDeferredRename`.
