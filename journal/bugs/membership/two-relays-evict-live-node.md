# Two relays could evict a node that its third relay reached

**Found by:** a review of the project's records (a model).

**Symptom:** Their reports evicted it without a probe, unless it refuted them within 4 s.

**Cause:** Two reports stood for all paths to the node.

**Fix:** A sibling probes unless every relay that it has not evicted has reported. Then a probe would have no path.

**Cost:** If a relay is outside the section, all siblings probe a dead node.

**Tests:** `RelayedNodeTest.ReportsOfTwoRelaysDoNotEvictANodeThatTheThirdReaches`.

**Mutation check:** The test fails if two reports suffice.
