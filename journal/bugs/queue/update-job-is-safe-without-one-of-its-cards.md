# An update of two mounted cards was safe to erase without one of them

**Found by:** a lead of an independent tester (a model), queue.

**Symptom:** One of two cards below a queued directory was ejected with its mount point, and the job verified the rest.

**Cause:** One matching sample sufficed for the whole source.

**Fix:** Each drive below the source has samples of its own, and needs a match. The samples are checked again after the scan.

**Tests:** `test_update_job_waits_for_each_of_its_cards.py`.
