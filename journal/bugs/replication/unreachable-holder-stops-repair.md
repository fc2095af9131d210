# One unreachable holder stopped `repair`

**Found by:** an independent tester (a model), client.

**Symptom:** It ended with "could not ask 1 of the 7 holders", and rebuilt nothing. A second tester, of membership,
found the same.

**Cause:** `repair` waited for the proof of a loss that `verify` needs, and one error ended the run.

**Fix:** It rebuilds a chunk that no node has proved, whether or not all have answered. One failed store no longer
abandons the others. The error of `verify` names a file of the undecided chunk.

**Tests:** `tests/faults/client/test_repair_rebuilds_despite_unreachable_holder.py`,
`tests/faults/membership/test_repair_uses_parity_despite_unreachable_holder.py`.
