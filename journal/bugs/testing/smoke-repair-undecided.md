# The smoke scenario sometimes cannot decide a repair

**Found by:** a run of `.ci/run` in a fresh clone of release 0.2.0.

**Symptom:** two tests of `tests/checker/tests/test_smoke.py` failed, because `P3.repair` was undecided for one chunk.
`interrupted-blocks` had shown the same.

**Cause:** the test was wrong. A corrupted copy's deadline starts when its node detects it, which a read or an audit causes
at a time that no plan fixes. A node dropped its copy just before the last inventory, so the record ended before the repair.

**Fix:** after the timeline, the test bed takes further inventories until each dropped copy is back on its node, or the
120 s of `P3.repair_120_s` are over. The checker, the limits, the workload and the seed are unchanged, and nothing is excused:
a copy that does not return now fails the check. Runs on many hosts end at a common time, and are not extended.

**Tests:** `tests/testbed/tests/test_sampler.py`.
