# A repeated `key rotate` disabled the kit that the failed one said to keep

**Found by:** an independent tester (a model), clients.

**Symptom:** After a rotation that failed for lack of nodes, the repetition succeeded, and the kept kit got
`permission_denied`.

**Cause:** The repetition completed the first rotation and began a second. More generally, three rounds of fixes had
spread the state over `secret.key`, a marker, pending keys and a generation byte, and each path guessed the current
secret from a different subset.

**Fix:** One mechanism, with the invariants under "Rotation" in `docs/reference/formats.md`. A home is a set of secrets
that only grows, the ledger says which is current, and `secret-next-*.key` stays until the command has printed its
success. The marker, the reversal and the recursive rotation are gone.

**Cost:** A kit and `key export` grow by one key per rotation. `init` and `key rotate` make one more connection to the
ledger, and up to one per secret if the home's is refused. If a failed rotation is never repeated, the next `key
rotate`, however late, only completes it; its first lines say that copies still work.

**Rejected:** Ending a rotation when any command has stored its record: an `ls` before the advised repetition would then
disable the kept kit. Letting every command return to an earlier secret after a restore: it would upload under a stolen
key without the user's knowledge.

**Attempts:** The random test first failed for 4 of 14 seeds. Three expected the kit of a refused attempt to work after
its home had taken the kit of another rotation; that would revive disabled copies, so the expectation was wrong. In the
fourth, an assigned secret that was never used had no key record, so another home's records failed `ls`. A home that has
a secret of each earlier generation now only warns of those, like one that has all key records.

**Tests:** `tests/faults/client/test_repeated_rotation_keeps_advised_kit_valid.py`, `test_random_rotations_keep_invariants.py`,
`test_previous_release_home_rotates.py`.
