# A node whose last working relay was busy was evicted

**Found by:** the scenario `saturated-cores`, seed 3.

**Symptom:** 19 of 590 nodes evicted a live relayed node as `dropped`, within a second of its new record.

**Cause:** The ports of two of its relays had closed. Once it was reported, the section's probes took all 32 call slots of the third, which answered `busy`.
Two broken paths of three made the failure a drop, which no dispute exempts. Who reported it is inferred: its closed relays could get no dial-back.

**Fix:** A busy relay has the node's reservation, so the failure is a stall.

**Test:** `RelayedNodeTest.NodeWhoseOnlyWorkingRelayIsBusyIsNotEvicted`, with 14 evictions before. The scenario was not repeated.
