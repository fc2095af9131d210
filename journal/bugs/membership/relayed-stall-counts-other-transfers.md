# Other transfers delayed the timeout of a stalled relayed transfer

**Found by:** a reading of the code (a model).

**Symptom:** If every relay of a holder answered status requests but withheld the transfer's answer, the request failed after 660 s
while the client moved other chunks, and after 120 s otherwise (simulated).

**Cause:** `wait_for_stall` took the payload bytes of the whole transport as progress between caller and relay.

**Fix:** The transport reports the progress of the one call, in `Message::progress_count`. The payloads of a connection go one after another,
so its bytes count for a call, but only while a payload of that call is in transit or queued on it.

**Cost:** A relayed background transfer that a rate limit starves for 60 s now times out, as a direct one does. A peer that announces a
payload and then sends only others on the same connection is still bounded by the 10 minutes of any call, and so is an unanswered direct call
on a busy connection.

**Tests:** `RelayedReadTest.OtherTransfersDoNotDelay*`; `ListenerTest.ReportsProgressOnlyForCallsWithPayloadInTransit`.

**Wrong guesses:** That one withholding relay delays a read as long: the next relay supplies the chunk within 40 s. That the fix would fail
reads which a relay queues for memory: that wait ends after 2 s.
