# A running node listed the chunks in a segment's new holes

**Found by** an independent tester (a model), repair.

**Symptom.** After an interrupted restore that had set the file's size first, the node listed chunks that it lacked.

**Cause.** Only the first update looked for records in holes. It also checked only headers, so even a start missed the record that the interruption had cut.

**Fix.** Each update looks at the changed segments whose data differs from their records, and hashes the records that touch a hole.

**Tests.** `RestoreTest.RecordsInNewHolesAreUnlistedUntilTheyReturn`; `test_running_node_notices_holes_in_segment.py`.
