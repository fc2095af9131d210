# The verdict of an earlier source was stale

**Found by:** an independent tester (a model), client.

**Symptom:** A file that arrived in A while B was verified did not deny the verdict of A.

**Cause:** Each source was checked in its turn, but all verdicts are printed at the end.

**Fix:** At the end, the holders of all but the last source answer a second challenge, which was computed while the
source was read. Then every source is scanned again.

**Cost:** The holders of earlier sources read each chunk twice. An interrupted command calls no source safe to erase.

**Tests:** `tests/faults/client/test_first_source_verdict_covers_late_clip.py`,
`test_holders_of_the_first_source_are_challenged_at_the_end`.
