# `repair --all` skipped the links shared before an addition

**Found by:** an independent tester (a model), client.

**Symptom:** A shared link's chunk and later its mirror were lost, although `repair --all` had run in between.

**Cause:** Only present links were walked.

**Fix:** `verify --all` and `repair --all` also probe the directory chunks that only earlier links have. `repair --all`
also stores each upload's catalog record again.

**Cost:** About two more probes for each addition, also with `--sample`.

**Tests:** `tests/faults/client/test_repair_all_covers_shared_links.py`.
