# A request never ends while anything else succeeds

**Found by:** an independent tester (a model), timeouts.

**Symptom:** With full nodes, `rm`, a PutObject and a resumed `put` did not end, and `get` waited `--retry-for` again for each window of chunks.

**Cause:** One time of the last success served all calls of a job, so a renewed lease, another request or a question to the ledger restarted the timeout. Each new call also got the whole duration.

**Fix:** Each kind of operation, and in a server each request, sums the time for which it has failed since its own last success. After the timeout, a further call has one attempt.

**Rejected:** The time since the first failure. A fetch that failed hours ago would deny all retries to the next one. Shared progress among the calls to the ledger: the team model found that a renewed lease then kept an unanswered append alive for ever.

**Test:** `test_commit_ends_after_retry_for`, `test_s3_write_ends_despite_other_requests`, `test_resumed_put_of_chunks_paid_elsewhere_ends`, `test_get_of_unavailable_card_ends_after_retry_for`, `ProgressScopeTest`.
