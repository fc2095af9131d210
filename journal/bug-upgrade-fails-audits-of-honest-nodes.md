# Audits failed honest nodes during the upgrade

**Found by** an independent tester (a model), operators.

**Symptom.** Over 500 audits failed in 25 s, and intact chunks counted as missing.

**Cause.** While most bands are syncing, the few active ones rank first for chunks outside their share.

**Fix.** A holder owes only what it would owe once the syncing bands are active. Where such substitutes hold
no copy, a chunk is missing only if no other node lists it.

**Cost.** A second lookup per audit.

**Tests.** `NetworkTest.HolderWhoseRankSyncingNodesWillTakeIsSubstitute`,
`tests/faults/operators/test_upgrade_fails_audits_of_honest_nodes.py`.

**Still open:** after the fix, the test passed twice and then failed once, with 2 failed audits on a saturated machine. The cause is not known, so it has its `known_bug` marker again.
