# A replaced secret could spend after a restore

**Found by** a review of the project's records (a model).

**Symptom.** Before `reconcile`, the stolen secret of a frozen account listed its catalog and uploaded.

**Cause.** Restored books served accounts at once.

**Fix.** They serve none until they have scanned the nodes. The [checkpoint](../../decisions/ledger-checkpoints.md) also
carries keyed hashes of the frozen accounts and revoked invitations, so neither has to be repeated.

**Cost.** Uploads wait for the scan.

**Tests.** `CatchUpTest.FreezeAndUsedOrRevokedTokensOutliveRestore`, `ModelTest`,
`tests/faults/operators/test_restore_revives_no_replaced_secret.py`.
