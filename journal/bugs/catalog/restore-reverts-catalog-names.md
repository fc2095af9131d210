# A restore undid `rename` and `forget`

**Found by:** an independent tester (a model), operators.

**Symptom:** In a recovered home, `get master` fetched a forgotten upload.

**Cause:** Only records that add a link were stored on the nodes.

**Fix:** Every record is, verdicts included, and `rename` and `forget` succeed only then.

**Cost:** One more free chunk for each such record. Both commands now need the nodes.

**Tests:** `tests/faults/operators/test_restore_keeps_catalog_names.py`.

**Rejected:** A first version stored only the records of links. `ls` then failed for good after damage to a
verdict's record, since no client can know what a lost record said.
