# How co-holders describe what they share

This is the design of release 0.1.0. [Slots and lists](slots.md) replaced it.

## Problem

Two nodes can compare stores by fingerprint only over addresses that both must hold. So a node needs
a partition of the key space with constant holders, recomputed after every table change, in 20,000
simulated nodes at once. The chunk store summarizes prefix ranges.

## Prefix ranges (rejected)

The plan was a list of prefix ranges. In XOR space that list has no useful bound: when the last
vacancy goes to one of two positions that first differ in bit 40, the holder alternates with bit 40
of the address. Counted on random networks with 16 positions, 40 nodes each:

| Nodes | Bit patterns per node | The same as prefix ranges, median | Maximum |
|---|---|---|---|
| 8 | 54 | 78 | 82 |
| 50 | 128 | 463 | 2,745 |
| 200 | 155 | 451 | 5,007 |
| 20,000 | 153 | 628 | 16,781 |

The tail doubles with each halving of its probability, so among 20,000 nodes some would have
millions. A depth limit would leave ranges whose fingerprints never agree, or send chunks to nodes
that should not hold them.

## Bit patterns (chosen)

A cell is a mask and a value. One walk of the trie of all positions fixes an address bit only where
it changes the set of holders or the own role; the order among the other holders is irrelevant. The
store still sees ranges: a pattern is expanded if that is cheaper than scanning its enclosing range.
A map takes 0.15 ms at 50 peers, 0.6 ms at 600, and 9 ms with 64 positions and 2,000 peers (one run
on a loaded machine). The time between two maps therefore grows with the table, by 2 ms a peer.

A comparison with an identical neighbor in a 14-node network cost 3,078 bytes at 5,000 chunks and
3,264 at 700,000. Small networks are the worst case, because two nodes share about half of their
cells.

## Wrong guess: the table is enough to rank any address

The first version ranked the whole key space with the routing table, and passed every test, since
up to a few hundred nodes each table has everyone. A table of 32 neighbors per position and 90
random peers, drawn from 20,000 nodes, gave 505 cells and 256 co-holders where about 170 were
expected. Just beyond its neighborhood a node knows 4 nodes per bucket, so it ranked itself fifth
for foreign addresses and would have fetched them.

| Option | Verdict |
|---|---|
| Buckets of 8 | Not built. Exact only once buckets are filled, which is late, and again wrong after evictions. |
| Trust the table's own radius | Not built. After a few evictions the radius jumps over a subtree that is hardly known. |
| A lookup for each doubtful subtree | Not built. About as many lookups again as a join. |
| Stop at the smallest subtree with 25 nodes | Chosen: 153 cells, 169 co-holders. |

The price is the rare subtree whose sibling really has fewer than 7 nodes; see below. The table also
has to keep 32 active neighbors instead of 16, or the limit would be 10 nodes while many others sync.

The stateless limit was not enough. With one position per node and a quarter of 160 nodes dropping
at once, the simulator saw chunks go to a node outside their holders in two of four runs: the
evictions left fewer than 25 nodes in the subtree, so it widened before routing had found new
neighbors. A subtree now stays in force for 45 s after that, and both runs are clean.

## Members beyond their horizon

If the sibling has fewer than 5 nodes, a member of its addresses has no cell for them. It did not
fetch their chunks and refused them when offered, so such a group stayed incomplete for good. With
36 nodes in one half of the key space and 0, 1 or 4 in the other, no run was repaired in 10 minutes.

| Option | Verdict |
|---|---|
| Keep the whole horizon and 7 nodes of its sibling in the table | Not built. Every table would grow for a case that one network in ten has once. |
| Widen the horizon when the sibling's bucket is short | Not built. A bucket is also short until it is filled, and after evictions. |
| The nodes of the sparse half hand its chunks off | Chosen. They can see both halves, and a handoff finds the members by a lookup, which is exact. |

The receiver now trusts its table beyond its horizons. That table can rank it too high, but only a
sender whose lookup names it makes an offer. The six failing runs pass (`sparse_range_test.cpp`).
