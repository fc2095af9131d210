# A node that could read no chunk stayed a member

**Found by** an independent tester (a model), storage.

**Symptom.** All reads failed while writes succeeded. The node replaced the same copies again and again, and kept signing receipts.

**Cause.** The probe only wrote, and only failed writes counted.

**Fix.** After any unreadable or corrupt read, writes are read back until one is intact. One that is not has failed, so it gets no receipt,
and three withdraw the node. It returns only after it can write and read that chunk. Counting failed reads would be wrong: a disk with bad
sectors heals by rewriting.

**Tests.** `FailingDisk.OneThatCannotReadItsWritesStaysWithdrawn`; `tests/faults/storage/test_node_with_unreadable_disk_withdraws.py`.
