# Chunks that were never sent under 0.1.0 counted as lost

**Found by** an independent tester (a model), operators.

**Symptom.** `at_risk_share` stayed above 0 after the upgrade, so its alert could not show a new loss.

**Cause.** The books of 0.1.0 do not say which paid chunks were sent, and the conversion took all for sent.

**Fix.** A chunk that was never sent and one that was lost before the upgrade have the same row and no copy. Marking
all as unsent would hide such losses, so there is a third class. The conversion marks each payment as undetermined
until a census sees a copy. `status` counts the rest apart, and `at-risk` warns and lists their addresses and payers.

**Cost.** The conversion writes one row per payment, which the first census deletes.

**Tests.** `tests/faults/operators/test_upgrade_counts_no_unsent_chunk_as_lost.py`, `MigrationTest.MarksPaymentsUndetermined`,
`HealthTest.PaymentOfVersion1IsUndeterminedUntilCopyIsSeen`.

**Second fix.** After a conversion by 0.2.0, an unsent chunk of 0.1.0 has the same rows as a chunk that a census of 0.2.0 has confirmed:
both releases use 32 random bytes as the batch id, and the conversion wrote no time. So the conversion from version 2 marks both as undetermined, up to the first
payment that 0.2.0 has left unconfirmed. An earlier loss then moves from `at_risk_share` to `undetermined_chunk_count`. A database that 0.3.0 or 0.4.0 has converted again stays as it is:
marking all its payments would put billions of rows into one entry of the log.

**Failed attempt.** A client of 0.2.0 sends a tag with each payment, so the conversion was changed to mark only payments without one. With the real programs, all 7 lost chunks were still undetermined:
that ledger stores a tag only for the rare other variants. Nothing else in its rows dates the first conversion. Both cases are expected failures: `test_upgrade_keeps_losses_of_release_0_2`, and `test_upgrade_counts_no_unsent_chunk_as_lost[by_0_2_and_0_3]`.

**Why the database cannot decide.** One upload each under 0.1.0 and 0.2.0, both then served by 0.2.0, left dumps with the same kinds of rows: 0.2.0 creates a database by the same migrations that convert one. So an unsent chunk of 0.1.0
and a confirmed, lost chunk of 0.2.0 look alike, and any rule misreports one of them. A `network.json` of format 2 that was never published does show that 0.2.0 created the network. That is not used, since the first `publish` removes the evidence.
