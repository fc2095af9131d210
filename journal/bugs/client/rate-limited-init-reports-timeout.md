# A rate-limited `init` reported a timeout

**Found by:** an independent tester (a model), operators.

**Symptom:** After 0.04 s it said that the ledger "did not answer within 30 s". By reading, a node that was
started with `--invite` then retried without a pause.

**Cause:** `LedgerClient` gives up when the ledger's retry delay passes its deadline, and had one message for
every cause.

**Fix:** A refusal is reported as one, with its retry delay, for which a starting node waits.

**Tests:** `LedgerTest.ARateLimitedCallerLearnsTheCauseAndTheRetryDelay`.
