# A home was lost before its rotated kit was copied

**Found by:** a review of a related fix (a model).

**Symptom:** Only the treasurer could return the account, and without the uploads since the rotation.

**Cause:** The rotation disabled all kits while the new secret existed only in the home.

**Fix:** `key rotate` requires `--kit-copy PATH` outside the home, and makes the new kit durable there before it calls
the ledger. It replaces only an earlier kit whose secrets the home has.

**Rejected:** Letting the old kit work for a while, or reach the new catalog key. The old kit has the same bytes as the
stolen home that the rotation is to disable.

**Cost:** A script that runs `key rotate` needs the option. The program cannot know whether the path is on a drive that
is kept elsewhere.

**Tests:** `tests/faults/client/test_kit_recovers_home_lost_after_rotation.py`.
