# An upload on a congested link sent 2.3 times its size

**Found by** `P5.sent_bytes` in `churn-storm`: one of 38 uploads sent 142 MB for 63 MB. Its link was full throughout, and dropped 17,900 packets where its neighbour's dropped 965.

**Cause.** Transfers to dead nodes idle the link, so the limit of flows grows. Once they are replaced, too many flows share the link, and each seems late. A late transfer got a further coordinator,
and an overdue block a duplicate, without a bound, which made the others later. That run has no debug log. In a smaller one on overloaded cores, an upload with 51 flows started 47 further coordinators for 64 chunks.

**Fix.** Repeated blocks, and further coordinators for transfers that have begun, share a budget of a quarter of the chunks' bytes plus 4 MiB. Beyond it no flow is added, since a new flow repeats the blocks that it takes over. A node that has not admitted its offer has got no payload, and is replaced as before.

**Failed attempts.** Counting a hedge when it is decided spent the budget on hedges that only waited for a slot, which let a trial start a ninth flow on a link of 16 KiB/s. Allowing hedges on an underused link
while the bytes sent were within the budget gave 119 MiB for 64: those bytes lag behind the transfers that have started. Bounding only the duplicates by them gave 107.

**Cost.** Beyond the budget, a transfer whose receiver dies waits for its idle timeout of 20 s. The overshoot of the limit itself remains, and costs only speed.

**Test.** `DeliveryTest.StallsOfAllTransfersDoNotMultiplyTheSentBytes`: 167 MiB for 64 before the fix.
