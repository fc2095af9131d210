# A second unreplicated rotation dropped the middle secret

**Found by:** an independent tester (a model), client, by reading; then reproduced.

**Symptom:** After an unreplicated rotation, an upload, a rotation by another home, `unfreeze --key`, a second
unreplicated rotation and a ledger restore, the upload was not listed (`corrupt_data`), even after `key rotate`.

**Cause:** `write_rotation_marker` kept only the oldest and the newest secret.

**Fix:** The marker, and so the kit, has all of them. `key rotate` adds each missing catalog key before it removes the marker.

**Tests:** `tests/faults/client/test_second_rotation_keeps_middle_secret.py`.
