# Three rare elections lose a commit or never end

Found by the log's model, with severe faults. Half of an even set excluded a commit of that set, but not of the one before it; now a majority must know the change, or the election counts as a restore.
And a slow replica with a higher promise ended each term that the others granted; the next term now exceeds its last answer.
Also, a restore on erased replicas can get a lower term than an earlier one, whose database then replaced its history unnoticed. A term that would undo such a jump now ends, and the next counts as a restore, once per process: at first two processes ended each other's terms for ever.

Tests: `LogWriterTest.DatabaseThatReplacesHistoryOfAnotherRestoreCountsAsForced`, `ledger_log_campaign`, `LogWriterTest.SlowReplicaWithHigherPromiseCostsOneElection`.
