# Cancelled payments queued without limit

**Found by:** an independent tester (a model), review.

**Symptom:** One account that reset its `Pay` requests grew the ledger by 1 GiB and stopped all uploads for
minutes.

**Cause:** Cancellation released the admission, while the signature checks stayed in the compute queue.

**Fix:** Each offloaded function of a batch shares its admission. A batch's size is checked before its first
wait. The node's offloaded hashing already owns a payload with its permit, and the transaction queue drops
cancelled jobs.

**Tests:** `test_cancelled_payments_stay_within_limits.py` in `tests/faults`.
