# The ledger kept an obsolete record, and listed a running node as offline

**Found by** an independent tester (a model), membership.

**Cause.** A node that had lost its state, with a clock that had been ahead, signed lower sequences. A lookup preferred the cached record to what all responders listed.

**Fix.** Another route that two responders list replaces a record that only the cache has.

**Tests.** `LookupTest.ListedRouteReplacesACachedOneWithAHigherSequence`; `test_ledger_finds_node_after_lost_state_and_clock_correction.py`.
