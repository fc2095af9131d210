# Suspending nodes that do not store, and measuring health

In 0.1.0 a busy holder and a standby without a copy neither passed nor failed, because honest nodes are both at
times. So a node that was always busy, or that dropped its standby copies, never failed, and no failure had any
effect but on income. The options were compared by reasoning, and the chosen one on virtual time.

| Option | Problem |
|---|---|
| A threshold on the failed share of recent audits | A standby dropper fails 2 of 7. An honest node on a slow link fails as many for hours after each evening's departures, and 40 audits a day cannot tell them apart. |
| Judge only chunks that the node has owed for 48 hours | The ledger would need every node's presence over those hours, and the node's own view of it. |
| **Repeat each challenge that was not passed** | One more row and a few more challenges per miss, for at most 16 per node. |

An honest node closes a challenge with one proof at any time in two days, so no rate has to be tuned. A dropper opens 8 to
16 a day, and the third is overdue on the third day.

Counting only the age was a wrong first guess: a node that returns after three days would be overdue before
its first refill. So presence is counted too. Twenty passes in a row alone would reinstate a dropper by chance, with
(5/7)^20 per attempt about once in ten weeks at 40 audits a day, and much sooner in a small network. So its overdue
challenges must close as well.

The cap must be equal for all parties, so it cannot follow a node count, which clients do not know and which a
faulty ledger would state. It follows the section depth: 4 at depth 0, and 28 of about 470 at depth 6.

## Cancelled or lost

One cancelled upload made `missing_share` 0.69. A report from the client would cost no audit, but a killed client sends none. So the
ledger looks itself: new payments wait in a small table, keyed by journal id so that inserts are sequential, until a census finds a
copy. A chunk that is lost before that counts as unsent, which `at-risk` lists per payer and does not hide.

Audits give a few samples a second, averaged over two days, so they cannot say what is at risk now. The histogram
therefore asks the nodes' indexes, which costs no disk read, and believes them.

`at-risk` checks about 137,000 chunks a second, so five minutes cover 2% of year one: enough to name the payers that a storm
affects, but not to find a few lost chunks. So it first walks the trie of the present and the departed nodes' positions, and reads only
the ranges in which too few of the nearest are present. With 24 of a section's 470 nodes gone, those are 0.85% of the addresses,
for the 0.4% that have lost three holders.

## Interactions that the first version missed

Each was found by reading the auditor beside the retention code, and reproduced with 10 simulated nodes
(`suspension_effects_test.cpp`).

| Case | Result before | Rule now |
|---|---|---|
| A disk is full, so the node gives up its standby copies, as designed | suspended, with no earnings at all | it fails those audits, and the challenge closes if it answers an offer with "no space" |
| A suspended node is switched off for good | it held one of its section's 4 honored suspensions for ever | it is reinstated after 14 days of absence |
| 4 of 10 nodes are suspended, and another one leaves | it ranked them among the 7 holders, got under 5 proofs and never finished | ranking omits them |

A standby's challenge also closed while seven other copies existed, because a refill counts surplus copies. The one seed of the campaign
passed. With three others, the dropper was suspended in hour 116 in one, and not before the other two were stopped: after a few nights
most chunks have nine copies. Excusing only the standbys that replace a departed node was rejected. The ledger forgets departures
when it restarts, and a part-time node remembers them for longer than it does, so honest nodes would be suspended. Now nothing
is excused, and a challenge of the ledger makes the node fetch the chunk. The dropper is suspended in hours 53, 57 and 63.

A dishonest node can claim "no space" too. It then earns nothing for those copies, like a full one; comparing
its reported usage with a threshold would be as easy to fool, and would repeat the node's constants in the ledger.

The limit on a section's nodes first counted them by a scan for each registration, which made 30,000 registrations take 82 to
123 s instead of 35 to 46. With a partial index on the nodes that are online they take 39 s.

## Audits under slow readers

With 8 nodes on loopback and 16 `get --bwlimit 64K` of a 60 MiB file, a pool class for proofs was not enough: the
ledger also fetches one copy to check them, and that read queued with the clients. Passed audits in 20 s, one run
each on a loaded machine:

| Nodes | Without readers | With readers |
|---|---|---|
| proofs in their own class | 189 | 7 |
| and the ledger's read in the class of urgent repair | 224 | 203 |

The read does not use the class of proofs, whose two permits a slow uplink would then hold for seconds.

The same readers still held every share for whole chunks, each for two minutes, so another `get`, `verify` and
`verify --source` of that file had not read one chunk after 50 s. Guaranteeing each reader one chunk was rejected by
calculation: the pool has room for 13. With blocks that are copied out of the chunk, the three took 8, 7 and 7 s, and two
of the slow readers got 7 and 8 MiB of a possible 9.4 in 150 s; `verify` takes 0.6 s without readers. Copying whenever readers wait lowered a simulated download at 100 Mbit/s from
94% to 88% of the link, so a node does it only for a client whose attempt has already failed as busy.
