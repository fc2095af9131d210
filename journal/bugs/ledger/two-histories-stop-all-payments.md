# Two histories of one term stop all payments until a force

Found by the log's model, in 18 of 20,000 seeds. If the replica that could decide had restarted, every election failed, although waiting could add nothing.

Once all members have voted, the election takes the history that most have, and counts as a restore. Test: `LogWriterTest.UndecidableHistoriesCountAsForced`; the model no longer accepts a run without a writer.
