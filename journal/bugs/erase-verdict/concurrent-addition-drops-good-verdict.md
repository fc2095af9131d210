# Good verdicts of cards that were queued into one project were not recorded

**Found by:** a review of the project's records (a model).

**Symptom:** Nine of twelve jobs warned that another upload had just added to the project.

**Cause:** The record was refused whenever the project had a new link.

**Fix:** The verdict is applied again to the new link, unless the verified part has changed.

**Tests:** `EraseVerdictTest.VerdictsOfConcurrentAdditionsAreRecorded`.
