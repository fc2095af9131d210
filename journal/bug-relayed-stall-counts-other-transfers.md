# Other transfers delay the timeout of a stalled relayed transfer

**Found by:** a reading of the code (a model). **Open**, but narrower than suspected.

**Symptom:** If every relay of a holder answers status requests but withholds the transfer's answer, the request fails after 660 s
while the client moves other chunks, and after 120 s otherwise (simulated). The guess that one such relay delays a read as long is
refuted: only the target's signed status postpones the next relay, which supplies the chunk within 40 s.

**Cause:** `wait_for_stall` takes the payload bytes of the whole transport as progress between caller and relay.

**Fix:** None yet. The transport would have to report the progress of the call's connection. An honest relay looks the same as a
withholding one while it queues the request for memory, so that wait would need a status too, or the fix would fail reads through busy relays.

**Tests:** `RelayedReadTest.OtherTransfersDoNotDelayTheNextRelayAfterAStall` passes, and
`RelayedReadTest.OtherTransfersDoNotDelayTheErrorIfAllRelaysStall` shows the bug.
