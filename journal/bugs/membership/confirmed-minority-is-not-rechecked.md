# A confirmed minority kept attesting after the ledger reached the others again

**Found by:** an independent tester (a model), membership.

**Symptom and cause:** One confirmation ended the [majority check](partitioned-minority-signs-receipts.md), so the wrong nodes went on signing receipts.

**Fix:** A node keeps asking while it lacks over 40% of the nodes that it remembers. After a real loss, that costs the ledger one request from each survivor every 20 to 160 s for 72 hours.

**Tests:** `LongPartition.ConfirmedMinorityStopsOnceTheLedgerReachesTheOthers`, `test_confirmed_minority_is_rechecked.py`.
