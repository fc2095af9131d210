# A lost catalog record blocked names for good

**Found by:** a developer (a model), as a cost of [an earlier fix](incomplete-catalog-resolves-stale-project.md).

**Symptom:** Names, `put --into`, `rename` and `forget` failed with `unavailable`, and no command ended that.

**Cause:** The log keeps the address of a lost record. A home also never read that address from the ledger again, even after another home had sent the record.

**Fix:** A home with an absent record lists the whole log. `repair --all --accept-lost-records` appends a loss record once all members and standbys deny a copy.

**Rejected:** Accepting the loss without the option. If all holders are offline, their substitutes deny a copy too, so a routine repair would make names stale again.

**Cost:** Commands still spend 8 s on the lost record, and list the whole log. 0.2.0 reads a loss record as a key record (by its code; not run).

**Tests:** `test_accepted_loss_unblocks_names`, `test_loss_is_not_accepted_during_outage`, `test_record_from_other_home_unblocks_names`.

**Wrong guess:** That `ls` in another home always sends the record. If `reconcile` rebuilt the same chain, that home notices no restore, and needs `repair --all`.
