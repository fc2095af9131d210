# The last node was unreadable after its restart

**Found by:** an independent tester (a model), membership.

**Symptom:** The only running node restarted, stayed `probing` for lack of a witness, and `get` ended with `network_unreachable`.

**Cause:** A probing node has no positions, so the reader discarded its answer.

**Fix:** The reader [asks responders without positions](../replication/all-holders-leaving-unreadable.md) for the chunk, at the endpoint that
answered, since their record may have no address yet.

**Tests:** `tests/faults/membership/test_sole_holder_serves_after_restart.py`; `Source.TheLastNodeIsReadAlthoughItHasNoWitnessAndNoAddress` in
`src/replication/source_test.cpp`.
