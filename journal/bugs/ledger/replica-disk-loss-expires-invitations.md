# One lost replica disk and a restart expired all invitations

**Found by** an independent tester (a model), as a regression of the fix that counts each possible loss as a restore.

**Cause.** Every such election expired the unused invitations, so that none returns that was revoked. With a single replica, each restart did.

**Fix.** The term's first entry says whether most replicas still had a log and nothing shows a loss. Invitations are then only suspended until `reconcile`,
before which the administrator repeats any revocation. After a force, two histories or the loss of most logs they expire, as in 0.4.0.

**Cost.** One field in the control entry. Tokens that have expired this way stay so.

**Tests.** `test_invitation_survives_replica_disk_loss`, `QuorumTest.DoubtfulElectionSuspendsInvitationsUntilReconciliation`.

A second tester noted that `invitations` hid the suspension, and that a node took it for permanent. It is now listed, and the refusal is `unavailable`.
If such an election has really lost a registration, and that node is absent during `reconcile`, its token can be used once more.
