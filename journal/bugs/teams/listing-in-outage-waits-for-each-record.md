# In an outage, a team's command waits for each unvalidated addition

**Found by:** an independent tester (a model), teams.

**Symptom:** `ls --retry-for 3s` took 47 s for 160 additions.

**Cause:** Each comparison ran to its own timeout, and each record then cost a request to the ledger.

**Fix:** After `network_unreachable` no further manifest is requested, and none is reported as absent. After 16 failures in a row each gets one attempt. The reports end at the eighth refusal.

**Rejected:** Skipping all records after 16 failures. A series of withheld manifests would keep the other projects undecided.

**Test:** `test_team_listing_ends_soon_during_outage`, `TeamOutageTest.ListingInOutageTakesNoTimePerRecord`.
