# A newer network file arrived after the read had failed

**Found by:** an independent tester (a model), membership.

**Symptom:** With a network file two depths old, and the ledger and two bootstrap nodes down, 7 of 12 reads failed.

**Cause:** Such a client rejects all records until it has the newer file. It asked the ledger and each bootstrap node in turn, for
5 s each, and a read ends after 10 s if no node has answered.

**Fix:** The bootstrap nodes are asked 2 s after the ledger, and hedged after 1 s each.

**Tests:** `PeerAddressTest.DeadHostsDoNotDelayTheRequestForANewerNetworkFile`.
