# A restore without the log revives a revoked invitation

Found by an independent tester (a model), operators' tools. Only the log knew the revocation. Such a database cannot know which tokens were revoked or used, so all open ones expire. Cost: the administrator issues new ones.

Test: `test_restore_revives_no_revoked_invitation`.
