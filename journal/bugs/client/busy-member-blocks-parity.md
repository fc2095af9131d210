# One busy member kept a read from using parity

**Found by** an independent tester (a model), membership.

**Symptom.** `get` of a lost chunk with intact parity ended with `overloaded` after 5 minutes, because one
member answered `busy`.

**Cause.** Only `unavailable` started a rebuild, and any other error of one chunk aborted the decoding of its
stripe.

**Fix.** A chunk that stays overloaded is rebuilt too, after three times the usual delay, since a rebuild adds
load. The decoder counts any failed member against the parity, and reports a network error instead of a loss
if there was one.

**Cost.** Under a long overload, a reader also fetches the rest of the stripe.

**Tests.** `tests/faults/membership/test_get_uses_parity_despite_busy_member.py`.
