# A force erased the last payout's number, and the nodes knew no payout of 0.4.0

**Found by** an independent tester (a model), payments.

**Symptom.** After a restore without the log, `reconcile --no-payouts` succeeded, and the same earnings were paid again.

**Cause.** A node keeps only the file with the highest sequence number. A force skipped 1,000 numbers and a payout 99, so the force of an older
database replaced the only record of the payout, by gossip, before the ledger saw it. Only a new payout published a number.

**Fix.** The order of files now follows the payouts: a file that states payout N has a sequence number of at least N million. A ledger whose force is
replaced publishes it again. The ledger also announces its last payout whenever its file lacks it, after a poll. That covers 0.4.0, the files with the
old step, and payouts that `reconcile` has recorded. Two faults of the same kind, found by reading: a successor could hide the number of a file that the process had
just adopted, and the repetition of an unfinished payout on a restored database lowered the number.

**Rejected.** Publishing a force only after a poll of a majority. It delays the fence, and `--ignore-absent-nodes` would still erase the number.

**Cost.** A third poll per payout. A payout's file can now replace that of a force, so it follows a poll directly. That left [a race](payout-outlasts-force.md).

**Tests.** `test_force_keeps_last_payout_number`, `test_nodes_remember_payout_of_release_0_4`.
