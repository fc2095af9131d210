# Pings exceeded an exhausted `monthly_traffic_limit`

**Found by:** a review of a related fix (a model).

**Symptom:** A node with an exhausted limit moved 0.27 MB a minute, and more under a flood. The pacing keeps a reserve, so this takes a limit
that was lowered, or a flood.

**Cause:** The exhausted limit became a rate of 1 KiB/s, and control messages never wait for a rate.

**Fix:** It becomes a rate of 0, at which the transport closes its connections and makes no new ones. The node is offline until the month
ends or the limit is raised; its log and `doctor` say so.

**Cost:** Its peers evict it and repair its copies, and it earns nothing meanwhile. Before, it stayed a member that could not send a whole
chunk within the 10 minutes of a call, but could send a small one. The kernel still answers TCP handshakes, and the count is 5 s late.

**Tests:** `test_exhausted_limit_survives_a_crash_and_is_not_exceeded`; `ListenerTest.PingsOfManySubnetsMoveNoBytesAtRateZero`.

**Second bug:** A flood from many subnets exceeded `upload_limit`, by 12 KiB/s for each; `ListenerTest.PingsOfManySubnetsStayWithinTheUploadLimit`
shows it. A listener sends its certificate before it knows the dialler, so a strict limit must also refuse probes, and a flood of 64 KiB/s would evict the node.
So only the subnets that have never answered a call of the node share a strict limit. Every peer has answered one, at its admission. Witnesses have not, so a lasting flood can make the node relayed.

**Mutation check:** `PingsOfManySubnetsMoveNoBytesAtRateZero` fails if a rate of 0 becomes 1 KiB/s.
