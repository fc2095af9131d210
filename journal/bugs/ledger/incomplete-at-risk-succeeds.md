# An incomplete `at-risk` succeeded

**Found by** a review of the project's records (a model).

**Symptom.** After `--max-duration` it ended with status 0, so a script took a scan of 2% for "nothing is at risk".

**Cause.** Only the member `is_complete` and a warning said otherwise.

**Fix.** It prints the same report, and fails with `timeout` (status 75).

**Cost.** On a large network, scripts must raise `--max-duration` or accept that status.

**Tests.** `test_at_risk_names_payer_of_footage_that_outage_endangers`.

**Mutation check:** The test fails without the error.
