# A cancelled job paid if the ledger returned within a minute

**Found by:** a review of the fix for cancelled jobs (a model).

**Symptom:** Up to 8 batches were paid after `queue cancel` had returned.

**Cause:** The payer withdrew the quotes only between its calls, each of which repeats the request for a minute. And the command returned up to a second before the daemon read the cancellation.

**Fix:** No attempt starts with the quotes of a cancelled job. One that has begun still gets its answer, which tells the exact charge. `pause` and `cancel` wait until the queue has applied them.

**Failed attempt:** The payer's change alone passed in simulation, but a real ledger restarted within that second.

**Cost:** Those commands take up to a second.

**Tests:** `test_cancelled_job_pays_nothing_after_short_outage.py`, `JobRunTest.CancelledJobPaysNothingAfterAShortOutage`.
