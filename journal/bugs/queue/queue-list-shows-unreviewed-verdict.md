# `queue list` showed a damaged card as SAFE TO ERASE

**Found by:** a review of the record of damage (a model).

**Symptom:** After `verify` had found a card damaged, its job stayed safe for up to a minute, and for good without a daemon or beyond the last 100 jobs.

**Cause:** The command printed the daemon's last review.

**Fix:** A review stores up to which damage it is valid, and the command withdraws each verdict that precedes the home's latest damage.

**Cost:** After new damage, the intact cards also lack their verdict there until the next review. An `rm`, or another computer's finding, still shows only after that review.

**Test:** `test_queue_list_follows_damage_without_daemon.py`.
