# One slow receiver set the duration of a small upload

**Found by:** a review of the project's records (a model).

**Symptom:** A `put` of 1.6 MB once took 178 s, behind one transfer at 7 KiB/s.

**Cause:** A transfer counted as late only against the measured rate of the client's link. If the slow transfer was the
only recent one, it was that rate. Simulated, one chunk took 52, 148 and 685 s with a receiver of 20, 7 and 3 KiB/s. No
log of the original case exists, so its cause is inferred.

**Fix:** After 6 s, a transfer that is expected to take over 20 s tries a second coordinator for a quarter of that time,
at most 30 s. If that one is no faster, the link is slow, and no trial follows for 10 minutes.

**Cost:** On a slow link, the bytes of one trial in 10 minutes.

**Failed attempt:** A low `down_bytes_per_second` of one simulated node did not show it. The test's transport takes the
bytes at a steady rate instead.

**Tests:** `SlowReceiverTest` in `src/client/delivery_test.cpp`.
