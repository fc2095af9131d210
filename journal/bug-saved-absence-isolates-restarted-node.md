# An old absence isolated a restarted node again

**Found by** an independent tester (a model), membership, by reading.

**Symptom.** A survivor of a mass failure that restarted within an hour was isolated for another 5 minutes.

**Cause.** An absence was saved only when it had doubled, so it stayed at 3 minutes on the disk, which counts as part of the same restart.

**Fix.** It is also saved when it passes the isolation timeout.

**Tests.** `Minority.IsNotIsolatedAgainByALaterRestart`.
