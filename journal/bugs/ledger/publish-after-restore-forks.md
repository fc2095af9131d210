# `publish` signed a second network file with the same number

**Found by** an independent tester (a model), operators.

**Symptom.** A restored ledger that reached no node published file 1 again, and uploads stopped.

**Cause.** The failure to ask the nodes was ignored, and a backup had no `peers.cache`.

**Fix.** `publish` also asks the bootstrap nodes that it is given, and refuses if the books may be old and no
node answers. A backup includes `peers.cache`. The exchange of files now uses the transport that reaches
relayed nodes.

**Tests.** `CatchUpTest.OldDiskIsNoticedAfterMoreCommitsThanItLostAndDaysLater`,
`tests/faults/operators/test_publish_after_restore_reuses_no_sequence_number.py`.
