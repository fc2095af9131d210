# After a price change, `put` failed at another ledger process

**Found by** an independent tester (a model), in a recorded history.

**Symptom.** `invalid_network_file`, although the client had the current file.

**Cause.** A process read a published file only every 5 s, and signed beacons from memory.

**Fix.** It reads the file's row before each beacon and payment. That costs one read by key.

**Test.** `test_put_succeeds_after_price_change_on_two_hosts`.
