# A read through rate-limited relays is very slow beside a handoff (open)

**Found by:** an independent tester (a model).

**Symptom:** With relays limited to 64 KiB/s, `get` had 2 of 4 MiB after 400 s from their leaving sole holder. It kept progressing at 2 to 17 KiB/s, and said that the nodes are slow.

**Cause:** By reading: a rate limit takes turns between reads and urgent repair, and the relay receives each block before it sends it, so a block waits for its share twice.

**Fix:** None was tried. Putting reads first would let readers starve the repair of those same last copies.

**Tests:** `test_limited_relays_stall_read.py` shows it.
