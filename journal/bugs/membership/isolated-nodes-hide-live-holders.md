# The minority of a partition hid the majority from clients

**Found by:** a developer (a model), for uploads; an independent tester (a model), core, for reads.

**Symptom:** A new client reached all nodes, but its first lookup ended in a minority. With all bootstrap nodes there, `put` failed. With two of three, in two sections,
`get` could fail, and `verify` called intact footage damaged.

**Cause:** The nodes of one side list only each other, and the client kept them as its responders.

**Fix:** When a group is syncing or too small, or the whole section lacks a chunk, the client asks the ledger for the live nodes that the section's listing omits.
If the ledger does not answer, it lists the section through each bootstrap node. It asks the omitted nodes for the chunk too, and starts its lookups at them if they are the larger side.
A probe waits for that check before it reports a chunk as missing. Reads and uploads run it in the background, and use it in a retry.

**Rejected:** Listings of isolated nodes that are not authoritative would not help when all bootstrap nodes are isolated, and would slow every lookup after a real mass loss.

**Cost:** Two added fields. A reader contacts the ledger after a failed search, at most once in 20 s for each section. A probe that finds no holder can wait 5 s for the ledger's probes.

**Limits:** Without the ledger, a new client cannot leave a minority that has all bootstrap nodes. Of a smaller side, it asks only the ledger's sample of 32 nodes.
The ledger's own census still lists one side; its effect on `at-risk` was not examined.

**Tests:** `BootstrapMinorityTest.*`; `tests/faults/membership/test_client_finds_majority_behind_bootstrap_minority.py` (`slow`).
