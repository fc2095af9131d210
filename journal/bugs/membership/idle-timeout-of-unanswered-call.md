# Later transfers kept an unanswered call alive for 10 minutes

**Cause:** Any payload byte of the connection renewed an idle timeout.

**Fix:** Counting only the call's own bytes would fail requests that a busy peer has queued. But a request can be queued only behind earlier or more urgent
transfers. So until the peer reacts to the call, the timeout is renewed only while one of those runs. The simulated transport keeps the old rule.

**Tests:** `ConnectionPoolTest.IdleTimeoutEndsUnansweredCallOnBusyConnection` and `IdleTimeoutKeepsUnansweredCallBehindAnEarlierTransfer`.
