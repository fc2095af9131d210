# With disks 80% full, an upload stayed refused

**Found by:** a review of the project's records (a model).

**Symptom:** In `larkspur-sim run nights-full --seed 1` on 0.2.0, one upload ended with `price_too_high` at every retry.

**Cause:** The median node then asks 676, above the default cap of 550, so a chunk must find one of the few cheaper groups.
Probably the client gave up on a small sample of groups, as in [bug-price-sample-aborts-affordable-upload.md](../client/price-sample-aborts-affordable-upload.md). That was not bisected, since a run takes an hour.

**Fix:** That of the other bug. At `c42e4b5` the unchanged scenario passes: 420 uploads and 4,407 reads, none with an error.
A network in which hardly any group is below 80% still refuses uploads at the default cap, as it is meant to.

**Tests:** `tests/scenarios/test_open_bugs.py`; `test_price_sample_aborts_no_affordable_upload.py`.
