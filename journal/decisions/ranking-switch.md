# 256 bands, and how a running network switches its ranking

## The problem

A record had three masks of 64 bits, so a node's weight ended at 4 TiB. A 16 TB node took twice the share of a 2 TB one, and uploads
were refused while such disks were 44% full. Release 0.3.0 ignores unknown fields and parameters, so it would have ranked any extension differently, in silence.

## The weights

| Option | Verdict |
|---|---|
| `position_count` = 4, so that 64 bands are 16 TiB | No new code. But every node gives up three quarters of its positions, which by calculation moves 75% of the copies, and spreads repair over a quarter as many ranges. |
| A multiplier in the record | The added positions need their own catch-up, and so their own masks. |
| **Masks of 256 bits** | The first 64 bands stay where they are. Only nodes that grow fetch anything. |

Real processes, one machine, one run each:

| | 0.3.0 | 256 bands |
|---|---|---|
| Chunks on one node with the greatest weight, per mean of 59 with 32 bands | 2 | 8.0 |
| 3 disks of 256 MiB among 27 of 32 MiB: their fullness at the first refusal | | 80% |
| The same when uploads at any price end | 44% | 99% |
| The last two rows if the large nodes keep 64 bands, by [joint release](../bugs/replication/few-empty-nodes-never-take-over.md) alone | | 39%, 93% |

**Certificates.** Nearly all say `position_limit` = 64, which meant "the highest". Issuing them again would need the ledger, a change of each identity file, and a log entry per node.
So 64 still means the highest, and an account's limit gives 63 to a node that asks for 64. The cost: an invitation without `--positions` is worth four times the weight to an attacker.

## The switch

| Option | Verdict |
|---|---|
| The new parameters take effect at a time | Each program's ranking would depend on its clock, and many boards have no battery. |
| A record with high bands is valid only under the new file | A node or client that has not got the file yet would drop the largest nodes, and rank differently in silence too. |
| **A time from which version 2 is refused; the ranking parameters may be published only from then on; new programs always read all bands** | A file with such a parameter refuses version 2 whatever the clock says. `publish` sets the time to now if there is none. |

Open connections of version 2 end at their next bytes. Closing all connections once would have been simpler, but would have cut off `publish` itself.

`publish` tolerates 2% of a section's weight on older nodes, since among 30,000 volunteers some never upgrade. The first count used the census's memory. An independent tester (a model)
restarted the ledger without its cache while 4 of 14 old nodes were off, and `publish` succeeded. It now reads the versions from the books.

A 0.3.0 `put` fails with `unsupported_version`. Its `get` wraps the same message in `network_unreachable`, which no node can change.

**Tests:** `test_upgraded_network_adopts_new_ranking.py`, `ConnectionPoolTest.EndsVersion2Connections*`, `LivenessTest.AbsentOlderNodesBlock*`.
