# Two computers could use one home at once

**Found by:** a review of the project's records (a model).

**Symptom:** Never seen: on NFS, both could corrupt `state.sqlite`.

**Cause:** SQLite's WAL needs shared memory.

**Fix:** Each process locks a file that is named after its running system, and gets `busy` while another
system's file is locked. This was not run on NFS.

**Tests:** `StateDatabaseTest.OnlyOneComputerAtATimeUsesTheDatabase`.

The test fails if the other system's lock is ignored.
