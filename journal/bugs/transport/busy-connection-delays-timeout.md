# Other transfers delay the timeout of an unanswered direct call (open)

**Found by:** a developer (a model), by reading.

**Symptom:** The call outlasts its idle timeout while its connection moves other payloads, for up to 10 minutes.

**Cause:** `CallingConnection::run_call` renews the timeout for any payload bytes of the connection.

**Open:** No fix was tried. Counting only the call's own progress could time out requests that a busy peer has queued behind those payloads.

**Test:** `ConnectionPoolTest.IdleTimeoutEndsUnansweredCallOnBusyConnection`, expected to fail.
