# A restore misjudges how long nodes were absent

Found by an independent tester (a model), operators' tools. A node that was off at the backup and at the restore counted as absent in between, and got an alert. After a census that reached no node, the backup expected none, so its restore did not wait.

The database records when it last resumed its censuses, and a new absence counts from then. A node without a recorded failure counts as online in a backup.

Tests: `test_restore_repeats_no_absence_alert`, `test_backup_during_outage_still_expects_nodes`.
