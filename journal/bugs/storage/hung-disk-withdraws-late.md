# A node with a hung disk withdrew after 61 s

**Found by** a review of the project's records (a model).

**Symptom.** In `hung-disks`, one node missed the limit of 60 s.

**Cause.** By reading: the diagnosis takes 33 s, but began only with the next write, which can be any time later.

**Fix.** A disk without a successful write for 20 s is probed.

**Cost.** An idle node syncs 4 KiB every 20 s.

**Tests.** `FailingDisk.OneWhoseSyncsHangWithdrawsWithinAMinuteWithoutAnyUpload`.

**Mutation check:** The test fails without the idle probe.
