# A published network file is adopted late or never

Found by an independent tester (a model), operators' tools. The rule that `protocol_3_unix_time_s` is fixed holds only between consecutive files, but programs that had skipped a rollback applied it too. Only `publish` does now.
And after closing an epoch the ledger slept for the old `epoch_s`; it now wakes each minute.

Tests: `test_network_file_is_adopted_after_ranking_rollback`, `test_shorter_epoch_applies_within_ten_minutes`, `PayoutTest.ShorterEpochAppliesRightAfterLongEpochHasClosed`.
