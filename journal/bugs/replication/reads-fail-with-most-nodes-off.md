# Reads fail while 90% of the nodes are off (refuted)

**Found by:** a review of the project's records (a model).

**Symptom:** `larkspur-sim run nights-most --nodes 48` fails 3% of its reads. The record did not say whether a holder was alive.

**Cause:** No running node has those chunks. In two runs with 48 and 20 nodes, stopped after 32 and 46 of their 72 simulated
hours, 30 reads failed. For each, a temporary log line listed the live nodes, in any state, that could have served it: there was none.
Both runs had the [directory of sources](leaving-holders-are-not-asked.md).

**Fix:** None.

**Tests:** The simulator's checker reports a failed read whose chunk has a live signer.
