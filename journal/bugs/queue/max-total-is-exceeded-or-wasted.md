# A job's `--max-total` was exceeded, or used up by payments that were never made

**Found by:** an independent tester (a model), drives.

**Symptom:** A waiting job got its whole limit back when another job paid. A restart in a ledger outage took unsent payments from
the limit. `queue add A B C` gave each path the whole limit.

**Cause:** The rest of the limit was stored, by every payment for every registered budget, and never corrected.

**Fix:** Nothing is stored. A run waits for the earlier runs' requests, asks the ledger about the unanswered ones, and subtracts
the job's charges, or the record's amount if the state database was replaced. `queue add` refuses the option with several paths.

**Cost:** a job with a limit and unanswered payments cannot run, even to copy again, until the ledger answers. A limit shared by
the jobs of one command would have had to serialize their overlapping uploads.

**Tests:** `test_waiting_job_keeps_rest_of_max_total.py`, `test_unsent_payments_use_no_max_total.py`,
`test_max_total_bounds_all_sources_of_queue_add.py`, `JobRunTest.Limit*`.
