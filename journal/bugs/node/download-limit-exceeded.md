# A `download_limit` of 64K once reached 135 KiB/s

**Found by:** an independent tester (a model), review.

**Symptom:** It was seen once, and has not been reproduced. A node that caught up and then received an upload
of 30 MiB stayed between 62 and 66 KiB/s in each of 34 intervals of 2 s.

**Cause:** Not known. By reading, the limit paces credit, so bytes of stalled senders can arrive together
later, which leaves the mean within the limit. Bodies and payloads of up to 16 KiB need no credit.

**Fix:** Those are now bounded per subnet: see `bug-request-flood-exceeds-traffic-limits.md`.

**Tests:** `test_download_limit_holds` in `tests/system/test_node_operation.py`.
