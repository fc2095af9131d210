# A node erased intact records that it had once found damaged

**Found by** an independent tester (a model), storage. The fix of [lost-segment-stays-listed](lost-segment-stays-listed.md) caused it.

**Symptom.** A segment read as zeros, and the operator restored it from a backup. The next start punched 27 of 28 intact last copies.
Reads that returned no bytes for a moment had the same result.

**Cause.** Records that were unlisted for a bad header became garbage, and garbage is punched whenever its header is valid. A review found
four more paths that destroyed bytes because they looked wrong at one moment: a read punched a record with a wrong payload, a start
punched a half-copied record as torn, a start deleted a file that a copy had only just created, and a replaced record was punched without
a look at its replacement.

**Fix.** A bad read only unlists. A record is punched after a removal, which takes proofs from other holders, or while the store has just
verified another copy of its own. If a replacement is lost, the replaced record stops being garbage. A start deletes an empty segment only
if it is a day old. [A scan](restored-segment-stays-unindexed.md) lists the records again that have become intact.

**Cost.** A corrupt or torn record keeps its space until the node stores that chunk again: up to 8 MiB for a power loss. Replacing a copy takes one more read.

**Tests.** `src/storage/restore_test.cpp`; `test_restored_records_are_kept.py` and `test_transient_misread_erases_no_segment.py` in `tests/faults/storage`.
