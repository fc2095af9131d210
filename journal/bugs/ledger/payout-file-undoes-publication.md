# A payout's file undid a `publish` on a restored ledger

**Found by** an independent tester (a model), as a regression of [the order of files](force-erases-last-payout-number.md).

**Symptom.** After a force, `publish` succeeded while the nodes with the last payout's file were off. Their return brought the old price back.

**Cause.** That file now outranks all that descend from an older database. Without a force it always had.

**Fix.** While a restore is pending, a change needs a majority of the sample, which meets the payout's. It then derives from the newest file.

**Rejected.** Applying the replaced changes again. After a second restore the ledger could not tell whether a file already has them, and would revert later ones.

**Cost.** A refusal while most nodes are absent, which `--ignore-absent-nodes` waives.

**Test.** `test_publication_after_force_survives_payout_file`, which accepts that refusal and then repeats the command.
