# The ledger confirmed a minority, because it probed the others at their old relays

**Found by** an independent tester (a model), membership, by reading; then shown on virtual time.

**Cause.** A partition makes relayed nodes change their relays. A census that asked only the minority kept their old records, so they looked dead.

**Fix.** If some nodes of a sample answer and others do not, the ledger has one that answers list the section, and probes the new routes.

**Failed attempts to show it.** In a small network every relayed node soon calls the ledger, which then probes over that connection. The test prevents those calls.

**Test.** `MajorityCheck.RelayedNodesCountAfterTheyHaveChangedAllTheirRelays`.
