# A pending return that two files listed held back a new transfer

**Found by** an independent tester (a model), in the fix of [a repeated pending return](undated-pending-credit-is-forgotten.md).

**Cause.** That fix stores a pending row again if its file has another last date, since it may be a second transfer. Two overlapping files with the same pending credit and return so leave two held rows, and the booked file accounts for one.

**Open.** The import names the held transfer and exits with 1, and `--new-rows` credits it. The fix stays, because its bug credited returned money.

**Test.** `test_reimported_pending_return_holds_no_new_transfer.py` is expected to fail.
