# Nodes with an old history attested in a minority until the ledger answered

**Found by** reading the [earlier fix](unanswered-majority-check-is-not-repeated.md), and then shown on virtual time.

**Symptom.** 5 of 8 nodes returned after the section had grown to 16, cut off from the others and from the ledger, and attested.

**Cause.** A restart trusted its history, whatever its age. No clock can tell whether the section has grown.

**Fix.** After a restart a node attests only once the ledger has answered, or two peers say in their comparisons that they are in the majority
(`CompareListsResponse.is_in_majority`, a new field). It activates, reads and repairs meanwhile.

**Cost.** If all nodes restart while the ledger is down, even paid chunks wait for it. Peers of release 0.4.0 confirm nothing.

**Test.** `MajorityCheck.NodesWithAnOldHistoryDoNotAttestWithoutTheLedger`.
