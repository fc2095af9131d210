# A replay undoes an `admin remove` from before the first replica set

Found by an independent tester (a model), repair. Without a set, the database alone confirms commands, and a replay undid them silently.

Refusing them after a restore was rejected: a network whose first disk is lost during its set-up needs `invite` to start any replica, and a snapshot is not known to be a restore.
Now such an undo counts as a restore, and the removed keys and revoked invitations are saved before it and revoked again after the replay. Cost: format version 5.

Tests: `test_key_removal_before_replay_is_not_undone`, `QuorumTest.ReplayKeepsRevocationFromBeforeFirstSet`.
