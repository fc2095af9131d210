# After a partition, nodes evicted healthy peers of their own side

**Found by:** a developer (a model), with the scenario `partitions` on 8 saturated cores.

**Symptom:** `liveness.healthy_peers` failed in each run. In the traced one, three nodes evicted five relayed peers about 20 s after the healing,
each for a timeout. Neither the nodes nor the peers had been cut off.

**Cause:** Each side had reported all nodes of the other, and resent those reports to its new subjects after the healing. A report lives for a minute
from each receipt, so in a simulated section they circulated for minutes. Each node then probed all of its own side, just when the readmissions
saturated the cores, and one timeout evicted. The real logs show only the evictions; the path of the reports is from the simulation.

**Fix:** A node that readmits a peer with the very record that was reported stops resending its reports about evicted peers.
And a node *disputes* any report about itself with a new record, as it did only for its relays' reports. That record excuses a stall, but no closed port.
Probers send the reports over their open connections, and get the record back on them.

**Failed attempt:** At first a disputed report still counted toward the two after which no more are accepted, so a node that then stopped stayed for over a minute.

**Cost:** A false report causes one more record's gossip. Nodes of 0.2.0 dispute only their relays' reports, and still resend theirs.

**Tests:** `FailureReportTest.ReportsOfAPartition…`, `NodeWhoseHandshakesStallDisputes…` and `DisputedReportDoesNotDelay…`; scenario `partitions`.

| Run of `partitions` | Evictions of healthy peers | Result |
|---|---|---|
| Unfixed | 5 | failed |
| A first version of the fix | 1, [from another bug](route-names-old-relay-address.md) | invalid: 1.2% of the packets were late, with up to 36% steal time |
| Both fixes | 0 | invalid: 3.8% late, with up to 57% steal time; no check failed |
| The same programs | 0 | failed: [a node withdrew late](saturated-node-withdraws-late.md) |
