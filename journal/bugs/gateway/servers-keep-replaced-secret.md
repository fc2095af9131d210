# After `key rotate`, running servers were stale or refused every name

**Found by:** an independent tester (a model), connectors.

**Symptom:** A mount served a replaced clip for ever, a gateway answered 403, and the S3 endpoint needed a restart.

**Cause:** Only the daemon noticed that its home had a new secret.

**Fix:** The follower of a mount or gateway opens the home again before a poll, so open files and connections continue. The S3 endpoint,
which also pays, starts again in its process with what is left of `--max-total`.

**Cost:** A rotation resets the S3 connections.

**Tests:** `tests/faults/connectors/test_mount_follows_project_after_key_rotation.py`,
`tests/faults/connectors/test_names_are_current_or_fail.py`.

**Found in the first fix, by another tester (a model):** Until the endpoint noticed the new secret, the ledger's refusal became a 403, which tools
do not repeat; it is now a 503. A copied budget kept the reservation of an unanswered payment for ever, so a request at the limit waited; that
amount now counts as spent (`test_s3_upload_survives_key_rotation.py`, `test_spending_limit_refuses_after_key_rotation.py`).

**Failed attempt:** An immediate 503 used up the three attempts of aws before the restart, in 3 of 8 runs. The answer now waits 3 s, and the
endpoint no longer restarts for the pending secret too.

**Second fix:** Each rotation still cost a running request one attempt, so several in a row could fail an upload. A server's `Session` now adopts the new secret in place, and repeats a call that the ledger has refused
for the replaced key. The catalog rebuilds its index, and an entry under the earlier secret loses its compare-and-swap to the key record. That replaces both the restart and the follower's second account
(`test_rotations_fail_no_request`).
It also ends a regression of the first fix, which a tester (a model) found: after a failed rotation, a writer's `AccessDenied` was a 503 (`test_writer_deletion_is_denied_after_failed_rotation.py`).
