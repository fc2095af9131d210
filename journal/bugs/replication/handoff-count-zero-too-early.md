# `status` reported an upgrade as finished while all nodes were syncing

**Found by** an independent tester (a model), operators.

**Symptom.** Both counts of moving nodes were 0 after 10 s.

**Cause.** Neither counted syncing bands.

**Fix.** A node of 0.1.0 counts in both until a census has seen it with its whole share. Counting every
syncing node would keep them above 0 for good, since a large network always has joiners.

**Tests.** `tests/faults/operators/test_handoff_count_lasts_until_chunks_have_moved.py`.
