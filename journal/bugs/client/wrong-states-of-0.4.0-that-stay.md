# Two states of 0.4.0 that the home cannot correct (open)

**Found by:** a review of the fixes for copied cards and for unanswered payments (a model). No fix was built.

**A copy that was interrupted in its verification needs its card.** That release leaves the same record, and the same catalog entry, if a plain `put` has completed the card later. In that case the
absent card is the next one, which has failed to mount, and resuming gave it [the earlier card's verdict](../erase-verdict/unmounted-card-gets-verdict-of-closed-record.md). So the refusal stays, and names the copy.
A second reading found no other trace of that `put`: its lock file and its row are deleted, it overwrites the chunks' upload id, and the payment's label has no card.
A limit on the record's age would not help, since the next card follows within minutes.

**A cost that was dropped from `ls` stays too low.** The home keeps the id and the addresses of the unanswered batch, but neither its upload nor its time, and the changed source has none of those chunks.
The ledger's label has a size that no listed upload has. The debit is right, and the statement shows it.
Adding it to the upload of that name would be a guess, which the catalog would keep for good. With 0.4.0, a killed `put` that was forgotten, followed by another card of the same name and size, left the same number of rows in each table,
the same cost in `ls` and the same statement as the repeated `put`. There the cost is right. Only row ids and a stale lock file differed, and neither the home nor the label has the first path.

**Tests:** `test_copy_of_release_0_4_resumes_its_verification` and `test_upgrade_restores_dropped_cost`, which are expected to fail.
