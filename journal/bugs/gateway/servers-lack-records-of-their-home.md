# In an outage, running servers lacked what their own home had saved

**Found by:** an independent tester (a model), clients.

**Symptom:** If the ledger failed just after a `put` and `pin`, the mount, the gateway and S3 said that the card did not exist.

**Cause:** A process read the home's records once, and later ones only from the ledger.

**Fix:** After a failed exchange it reads the home's records again, if their count has changed.

**Regression, found by a tester (a model):** A team's records could need a later roster than the server had, which then failed all names. It now takes the home's roster with them
(`test_mount_outlasts_roster_change_in_outage`).

**Tests:** `test_servers_show_last_version_of_home_in_outage`, `EditTest.ListingInOutageHasRecordsOfOtherProcess`.
