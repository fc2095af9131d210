# On a full disk, a node took its own deletions for a lost segment

**Found by** an independent tester (a model), recorded histories. It was a regression of [the index in memory](leads-of-the-storage-tester.md), and not released.

**Symptom.** An intact node reported a damaged segment for good, and `leave` needed `--ignore-damaged`.

**Cause.** With its index in memory, the node deletes the outdated one on the disk. `segment-list` was outdated too, because its atomic replacement needs a free block. The next start found fewer bytes than that list named, and nothing to explain the holes.

**Fix.** On a full disk the list is overwritten in place, if it does not grow. With the index in memory, that precedes each erasure.

**Cost.** In that state each removal writes both lists. A power loss can tear one of the two, which its checksum shows.

**Test.** `test_leave_accepts_own_deletions_on_full_disk.py`.
