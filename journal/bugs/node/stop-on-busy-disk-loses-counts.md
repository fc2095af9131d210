# A node that stopped on a busy disk lost its history and traffic count

**Found by** one failure of `test_node_survives_sighup_and_keeps_its_history` on an overloaded machine. Its log was not kept, so the cause is inferred: no other path leaves no sample.

**Cause.** The two final saves had 3 s for their four syncs. Up to 5 minutes of the counts were lost.

**Fix.** They have 8 s, which ends before a container's usual kill. A stop on a disk that has stalled for good takes 5 s longer.

**Test.** `test_stop_on_slow_disk_saves_history.py`.
