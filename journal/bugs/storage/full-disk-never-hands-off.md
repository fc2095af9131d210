# A node on a disk that another program kept full stayed a member

**Found by** an independent tester (a model), storage.

**Symptom.** It could delete nothing, stored nothing new, and kept 14 or 16 bands.

**Cause.** Copies that could not be deleted, for lack of space or of proofs, counted as free space.

**Fix.** After two attempts that make no room, the node releases 1, 2, 3 and more bands every 10 s, until a deletion succeeds. That needs no
write, and releases 64 bands within about 2 minutes.

**Tests.** `BandRelease.NeedsNoDeletion`; `tests/faults/storage/test_node_with_full_disk_hands_off.py`.
