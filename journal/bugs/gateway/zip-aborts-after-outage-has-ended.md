# A ZIP download was aborted by an outage that was over

**Found by** an independent tester (a model), connectors.

**Symptom.** About 200 MiB after the nodes had returned, the download ended short.

**Cause.** The read-ahead stored its errors, and returned them at any later time. So did that of `cat`. Both
also failed on a block of the manifest that they did not need yet.

**Fix.** Both use `PieceQueue`, which repeats a fetch that failed before its piece was needed. After an error
in the manifest they use up the queue, and continue from the consumer's position.

**Tests.** `tests/faults/connectors/test_zip_continues_after_outage_has_ended.py`; `ReadAheadOutageTest`.
