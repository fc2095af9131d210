# `test_killed_get_resumes` failed now and then

**Found by:** a run of the system tests under load.

**Symptom:** The resumed `get` received more than the limit of 22 MiB.

**Cause:** The test's measure. `received_bytes` includes hedged reads, which depend on timing. In 14 runs of 0.2.0
under load they added 0.6 to 2.3 MiB to the missing pieces, and with 4 pieces written the limit allowed 2.

**Fix:** The test destroys the chunks of the written pieces, so only a `get` that reuses them succeeds.

**Tests:** `test_killed_get_resumes`.
