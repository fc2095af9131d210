# In an outage, `team list` shows an honest writer as REJECTED

**Found by:** an independent tester (a model), teams.

**Symptom:** The guide tells the owner to remove such a member.

**Cause:** Undecided, detached and undecryptable records counted as rejected.

**Fix:** Three separate counts.

**Test:** `test_outage_shows_no_writer_as_rejected`, `TeamOutageTest.OutageNeitherRejectsNorDetaches`.
