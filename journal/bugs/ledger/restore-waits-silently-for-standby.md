# `restore --database` waited silently for a synchronous standby

**Found by** an independent tester (a model), operators' tools.

**Cause.** The reason came only at the timeout, which is a day for a restore or a conversion.

**Fix.** Such a commit logs the reason after 8 s. It still waits, since it has already changed the primary, and ends once a standby confirms it.

**Test.** `test_restore_reports_missing_synchronous_standby`.
