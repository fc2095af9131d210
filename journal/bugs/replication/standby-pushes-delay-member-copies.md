# A slow member receives standby copies first

**Found by:** an independent tester (a model), core.

**Symptom:** 610 s after an upload, nodes with a 64K downlink lacked member copies that needed at most 528 s. Each had stored 9 or 10 standby copies meanwhile.

**Cause:** Only the fetcher puts member copies first. The node accepted every push that completes an upload, and every forward.

**Fix:** While a member copy has been missing for 5 s, it answers `busy` to such a push of a standby copy, and fetches that later. Handoffs are not refused. Simulated with BBR, seeds 1 to 4,
and bounds of 368 to 448 s: 538 to 618 s instead of 620 to 716 s. The tester's script passed 2 of 2 runs, but with bounds of at most 320 s.

**Second cause:** The 14 forwards that run when the upload ends include standby copies, and share the link for 5 minutes. They begin before the node knows that it is slow or lacks a chunk.
Refusing the pushes of member copies too was slower in three of four seeds (fixed windows).
So a node now repeats the check every 5 s while such a payload arrives, and cancels it. The first version also cancelled while the member copy was only waiting
for a slow coordinator, which wasted that uplink; it now waits until repair has taken that copy over.

**Cost:** During a node's repair, standby copies that an upload has missed arrive later.

**Tests:** `SlowMember.RefusesStandbyPushes*`, which checks the reason, since a full payload pool refuses too. `SlowMember.HasItsMemberCopiesWithinTenMinutes` covers the second cause.

**Mutation check:** `RefusesStandbyPushes*` fails without the refusal, but only by its message: the payload pool is full at that time.
