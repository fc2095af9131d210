# The pages did not say why a job stood still

**Found by:** an independent tester (a model), in a browser.

**Symptom:** A lack of funds named chunks and `--dry-run`. An outage showed RUNNING for minutes, and a dead daemon for ever.
Impossible copies were queued. Failed jobs left the list. A resumed upload showed GiB/s.

**Cause:** The pages printed the library's messages for the command line, and the last state that they had received.

**Fix:** A run words its own advice, reports an outage after 15 s, and limits its rate to what was sent. `queue add` checks the
copies' paths. Failed jobs stay listed. A page without its daemon shows no state.

**Tests:** `tests/system/test_page_advice.py`, `test_resumed_job_shows_no_rate_above_that_of_its_link`, `JobRunTest.ListHas*`,
`JobRunTest.RefusesToCopy*`.
