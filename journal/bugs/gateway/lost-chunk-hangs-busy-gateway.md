# One lost chunk hung a request while anyone else was reading

**Found by** an independent tester (a model), connectors.

**Symptom.** With another viewer, neither the gateway nor the mount ended a read within 270 s, even if parity
covered the chunk.

**Cause.** Each success in the process restarted the deadline of every fetch, in `RetryPolicy` and again in
`RetryBudget`. Parity was tried only after that deadline.

**Fix.** In a server each fetch has its own deadline, from its first failure. The rebuild starts 3 s after
that failure (20 s in `get` and `cat`), beside the retries. The test's reads now end after 4, 25 and 5 s. A
limit on a request's whole duration was rejected: it would fail a rebuild, or a queued read-ahead, on a slow
link. `get` and `cat` keep their shared deadline, because their work is finite.

**Cost.** A server gives up on a chunk that stays overloaded for `--retry-for`, even while others succeed. An
outage of a few seconds can start a rebuild that is then cancelled.

**Tests.** `tests/faults/connectors/test_lost_chunk_read_ends_on_busy_gateway.py`;
`RetryPolicyTest.OtherSuccessesDoNotExtendTheTimeoutOfAFetch` and `ChunkLoaderTest`.
