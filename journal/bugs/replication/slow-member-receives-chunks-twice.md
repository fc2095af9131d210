# A slow member received an upload's chunks twice, and missed the 10 minutes

**Found by** an independent tester (a model), recorded histories.

**Cause.** All forwards shared its link, so none ended within the minute for which repair waits. Repair and hinted handoff then sent the same chunks again, and no copy was cancelled.

**Fix.** Repair waits for a peer's forward for as long as the arriving chunks explain the bytes received, at 32 KiB/s or more, and at most 8 minutes. No push is accepted beside a forward, and a transfer ends once another has stored its chunk.

**Wrong guess.** A longer wait alone fixed the real processes, but not the simulation: there the forwards were hedges, for which nothing waited. For 8 MiB it received 14.0 MiB before and with the wait, and 11.3 with all three changes. The rest includes the upload's own hedges.

**Cost.** A section peer that trickles many chunks at that rate can delay their repair on one node by 8 minutes.

**Tests.** `SlowMemberOfASmallNetwork.*`; `test_slow_member_has_upload_within_ten_minutes.py`.
