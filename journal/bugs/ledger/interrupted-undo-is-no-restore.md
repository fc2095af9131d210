# An interrupted undo after a force drops confirmed deposits silently

Found by an independent tester (a model), payments. The election kept the divergence in memory until the replay had ended, but the undo committed with its first batch.

That transaction now sets `log_state.is_incomplete`, and the next term's first entry takes it into the log. Cost: format version 5.

A lead was right too: failing elections of the dropped replicas outran a force's 1,000 terms in 7 minutes, and their log then looked newest. A log without the published force now ranks below any with it, and a force skips 2^20 terms.

Tests: `test_interrupted_undo_after_force_counts_as_restore`, `LogWriterTest.InterruptedUndoForForcedSetCountsAsForced`.
