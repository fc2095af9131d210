# An old absence isolated a restarted node again

**Found by** independent testers (models), membership and storage.

**Symptom.** A survivor of a mass failure that restarted within an hour was isolated for another 5 minutes. A node that restarted daily
never forgot a departed node.

**Cause.** An absence was saved only when the view changed and it had doubled. So it stayed at 3 minutes on the disk, which counts as part
of the same restart, and never grew beyond the uptime.

**Fix.** It is also saved when it passes the isolation timeout, and every 15 minutes.

**Cost.** One small write in 15 minutes while a node is absent.

**Tests.** `Minority.IsNotIsolatedAgainByALaterRestart`, `Absence.KeepsGrowingAcrossFrequentRestarts`;
`tests/faults/storage/test_restart_repeats_no_isolation.py`.
