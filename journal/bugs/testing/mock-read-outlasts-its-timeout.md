# The test bed's own test failed on a busy disk

**Found by** a run of the system tests beside all fault tests, on 16 cores.

**Cause.** The record shows that the mock's `get`, which copies 120 files, was killed after its 5 s with 0.08 s of CPU time. No program of the product runs in this test.

**Fix.** The run on one machine allows 60 s, which it does not wait out. The runs on several hosts do wait out that timeout, so they keep their 5 s, and could fail in the same way.

**Test.** `test_one_machine_records_every_action_and_observation`.
