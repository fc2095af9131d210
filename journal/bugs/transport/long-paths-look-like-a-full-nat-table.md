# Long paths and outages looked like a full NAT table

**Found by:** the scenarios `slow-nodes-fail` and `partitions`.

**Symptom:** No router limited anything, yet 140 of 240 nodes lowered their `nat_entries` for a day, some to 200. All 60 nodes on satellite links were among them.
In `partitions` the nodes did so 44 times, mostly as a one-way partition ended.

**Causes:** TCP repeats a SYN after 1 s, so on a longer round trip each dial seemed to lose its SYN and not its ClientHello.
And the 45 s without a successful dial counted from the last success, so the first bytes after an outage completed the evidence.

**Fix:** A repeated segment counts only on a path under 0.8 s. Unanswered dials must themselves span 45 s, and one during which no byte arrived starts the count again.
A node whose every path is longer notices a full table only by the second rule.

**Tests:** `NatTableMonitorTest.TellsAFullTableFromAnOutage`. The long path has only its scenario.
