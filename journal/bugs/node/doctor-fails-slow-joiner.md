# `doctor` said that no chunks arrive while pushes filled the link

**Found by:** an independent tester (a model), membership.

**Symptom and cause:** Under a low download limit, a joiner's own fetches timed out beside pushed chunks, which did not count as progress.

**Fix:** Fetching counts as stalled only if under 256 KiB of any payloads have arrived since the first failure.

**Tests:** `test_doctor_passes_slow_joiner.py`, which showed the bug in 2 of 7 runs.
