# Slots and lists in place of cells

## The problem

With 16 random positions, the repair after a storm falls on a few nodes. A placement model with a year of footage on
20,000 nodes gives the busiest link 2.5 to 5 hours. With 1,024 positions in one of 64 sections it gives about 20 minutes.
But the map of [cells](holder-cells.md) would then have 10,000 entries and take 260 ms to build after every change.

Release 0.1.0 also had faults that came from its structure, not from its constants:

- Only holders compared cells. A surplus copy was offered on a timer that grew with the store, so a group that had lost
  a chunk could wait hours for a live signer.
- A node ranked itself against the active nodes. After a restart of all nodes, each claimed several times its share, and
  the network copied itself again.
- "Must this node hold this address?" had five answers, and "may this copy go?" two.

## Positions

| Option | Verdict |
|---|---|
| One hash per node and slot, and a permutation that assigns slots to bands | The nearest position of a node with few bands can be any number of slots away, so ranking needs a search. A split keeps no position, and moves 97% of the copies by calculation. |
| A hash of a fixed prefix of the address, as in rendezvous hashing | A split moves only 50%. But a node at depth 0 would have 65,536 positions to report. |
| **An Owen-scrambled van der Corput sequence per node** | Chosen. Every band has a position in each block of 16 slots, so the nearest one costs about three hashes for any mask. Weights above 16 and the split both just go one level deeper in the same tree. Measured: a split moves 59 to 60%. |

## Who finds a missing chunk

The first design let the receiver ask: after a failure, query the neighbors in each affected slot. A failure touches about 30
slots of every node, with about 20 neighbors each. That is 300 dials per node and failure, nearly all in vain, because the
standbys cover two failures. Only cells would tell the receiver where it has really become a member.

The source knows that without cells: it ranks the chunks that it stores. So it keeps one list per slot and peer, and
announces a list that a vacancy has changed. Surplus copies need no mechanism of their own.

Running fingerprints, updated at each write, were rejected before they were built. A cancelled write can still take effect,
and a scan races with writes. The index instead compares the store's own range summaries, and is a function of the store
and the view. A test compares it with a new index after random changes.

`make bench-slots`: 697,773 chunks in a real store, a section of 470, on one loaded machine.

| Event | CPU | Read from the index file | Peers told |
|---|---|---|---|
| Start | 223 ms | 40 MiB | all |
| Idle comparison | 0.01 ms | 0 | 0 |
| A join | 14 ms | 1.3 MiB | 1 |
| Each of 35 failures | 17 ms | 1.1 MiB | 1.7 |
| Their refill, an hour later | 325 ms | 22 MiB | 434 |
| 35 more failures at once | 342 ms | 24 MiB | 238 |

The index takes 744 KiB. Its first layout kept the lists by slot, so each comparison walked all 1,024 slots three times: 15% of
the simulator's profile. They are now kept by peer. Ranking is cached for the address bits that decide it.

A real node with 700,000 chunks, in a section of 470 of which 35 were killed, peaked at 61 MiB; an empty one at 26. That run was
made once by hand. Its addresses were random, so the node had a list for nearly every slot and peer. It fetched nothing.

## Joins

Release 0.1.0 made a joiner fetch every chunk for which it would be one of the two nearest active nodes, so that the active group
always had a copy. I kept that rule at first, because a test required it. With 385 nodes joining 15 it made 31 copies per chunk,
where 14 are needed. Worse, in an upgrade every node is a joiner, and each would have fetched all that the first active node
has. The rule is gone: a joiner fetches its share, and a reader asks the whole section. That makes 16 copies.

## Restarts

A node remembers its section, and catches up only on the share that it would have if all were back. That alone makes activation
independent of link rates. But nodes that are active early would still repair for those that are late. Options for that wait:

| Option | Verdict |
|---|---|
| Wait while over 40% are absent | Half of the nodes that return over 2 minutes may never be 40% absent in a table, because detection takes up to a minute. |
| Lower that to 20% | A real loss of a quarter of the nodes would wait 3 minutes. |
| An episode that every return extends | Steady churn would starve repair for ever. |
| **Await each node for at most 3 minutes, if over 40% are absent, or over 10% while some return** | Chosen. It needs no state but each node's time of change. |

These were compared by reasoning; only the last was built. One test found a flaw in it: a chunk with one reachable copy is copied
at once, and in a restart of all nodes some chunks are briefly in that state. A node that has itself just restarted now skips that.

## Pauses

A node that had been paused for two minutes fetched a chunk on its old view, a second before it learned of a joiner (1 seed in
10,000). An active node now fetches only while its view is complete.

During a split, such a node attested for its parent bands without a catch-up. Refusing until the new bands have caught up also
fixed that, but the node would stay in groups for days without signing. It withdraws those bands instead, as after a restart.

## Fetching

| Change | Scenario | Before | After |
|---|---|---|---|
| A timeout on a lack of progress, not on four times the mean duration | `slow-downlinks`, seeds 1 to 3 | 1.33 to 1.71 times the bound, 12 to 15% of the bytes wasted | 1.05 to 1.09 |
| Slots take turns, and a round is sized by the second greatest count | one holder that claims a million chunks per list | repair never ended | no delay |
| Chunks go to members before standbys, in one queue | | | not measured alone |

I expected the slow uplinks to bound the storm, and planned to have sources report their rates. With 20,000 nodes the bound is
instead the downlink of one dsl node that inherits a few large ranges, and repair keeps that link full from detection to the end.
So nothing more was built.

Real nodes on slow links [were slower](repair-on-slow-links.md). With an MTU of 9,000 they received under half of their rate, and
`slow-downlinks` took 1.75 times its bound.

## Stalls found by reading

Each was then reproduced in a test. Small stores were not affected. On real processes over loopback, in one run each, a chunk
whose last copy ranked 47th of 48 was repaired in 6 s. When that copy's node had had a closed port for 130 s, repair took 7 s with relays
and 29 s without.

| Stall | Cause | Remedy |
|---|---|---|
| The only copy stayed on an unreachable node for ever, and its handoff counted as complete | "No space" counted as a confirmation, but a member cannot later fetch from such a node | Only a stored copy confirms |
| The first offers of a handoff used one listing, and a year-one store has 1,900 sequential pages | Changes were noticed between passes only | The first scan pauses every 30 s for the changes |
| At 24 kB/s a handoff never delivered a chunk | A push had a fixed timeout | An idle timeout |
| Seven nearly full nodes with 30,000 chunks read the same lists 330 times a minute, endlessly | With one peer the second greatest count is 0, so a round took all slots. Its listing ended after 4,096 declined standby chunks, and began again | A round takes no slot whose peers all have 1,024 chunks in it |
| A changed list counted as read although reading it had failed (unit test only) | The round of its previous version finished it | A list belongs to its last round |
| An upload that never ends blocked the repair of its chunk | A fetch yields to an arriving copy | It yields for a minute. A push still yields without a bound |
| A source that trickles held a chunk for 10 minutes (modelled by a delayed call) | An idle timeout alone | A chunk with another source leaves after 8 mean durations, and at least 2 minutes |
| Busy colluders that list the same false chunks filled the queue. In the test it took three; two were not enough | Only needs with one source counted per peer | A full queue keeps 128 needs per peer whose sources have all stalled, and returns the rest to their lists. It would take 32 colluders |
| A joiner that had been paused fetched by its old view | Only active nodes waited for a complete view | All do |

## When a copy may go

"Five strictly nearer nodes" fails for a copy that a node of its subnet has displaced, and proves nothing while positions move. The
rule is now a lock: a node proves no chunk that it is about to give up. The deleter that starts last has five proofs from nodes
that had not started, so five copies remain, whatever the views. Leaving uses the same rule. It had trusted index lookups, and
called a chunk safe whose other copies were all corrupt.
