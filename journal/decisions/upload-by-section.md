# Connections by section, and the tail of a fast upload

The simulation is that of [link-controller.md](link-controller.md). Each figure is one run.

## Problem

With 64 sections, nearly every chunk meets new nodes, and a router with 2,000 entries permits about 10 dials a second. Quotes spent those dials. The cost of a coordinator ignored
that a second transfer to it needs another dial, so transfers piled onto single connections, and took 31 s at the 99th percentile.

## Kept connections against new ones

The scheduler now knows each node's idle connections. A dial gets more expensive as the budget falls, and a chunk otherwise waits in its section, without a flow.
A quote takes any open connection to its section. One list per section replaced the pool of quote coordinators and the list of fast nodes.

| 64 sections, 5 GB at 1 Gbit/s | Whole, % | Steady, % | Dials |
|---|---|---|---|
| 2,000 entries, the old choice, on 3,200 nodes | 48.0 | 59.1 | 1,536 |
| 2,000 entries, **by section**, on 2,400 nodes | 62.2 | 81.9 | 1,259 |
| The same, with a budget that opens the first 750 connections at once | 69.6 | 95.8 | 1,506 |
| **Default options**, which permit 180 dials a second | 87.3 | 95.9 | 2,518 |
| Those, with a new connection after each transfer of over a second | 87.3 | 96.1 | 4,654 |

`larkspur-sim run gigabit-sections` runs such a network. Its sections have 37 nodes and not 470, so the client meets each node again sooner than at full size.

- A new connection moves a chunk in 1.5 s instead of 2.1, but the link is the limit either way. On 1,000 nodes it gave 82.6 and 84.7%, against 83.8 and 81.6. It doubles the dials, and was not kept.
- Pipelining and batched quotes and receipts were not built. A section gets two chunks a second at 1 Gbit/s, so a batch would wait longer than the 0.2 s of a quote, and one chunk per connection already fills the link.
- **Open:** with 2,000 entries the tail takes 9 to 14 s. Its further flows probably spend the last dials, after which they share connections.

## The tail

In a real run the link was full until the last chunk had started. Then 250 flows drained for 2.2 s, one chunk whose majority needed relayed members took 1.8 s more, and the catalog's record 1 s.
That chunk's direct copies started 0.8 s apart, each with a hole punch.

| 1,000 nodes, two files | Whole, % |
|---|---|
| Cut-through only for the last 700 chunks | 79.9, 79.7 |
| And chunks that need a relayed member go first, and the last chunks get all copies at once; not measured apart | 81.9, 83.6 |
| And cut-through for the last 7 s, as before | 82.3, 84.2 |
| The controller without any of these, in nine runs with small variations | 81.1 to 85.1 |

**So the order and the copies gain 2 to 4 points where forwarding is late, and nothing measurable beside a long cut-through.** Chunks ordered by their best coordinator's cost (84.5%),
cheaper non-holders (85.1, 79.5, 81.9), a shorter or longer tail (84.1; 81.1, 83.2) and earlier further flows (81.1) stayed within the noise too.
What stands in the way is forwarding's 99th percentile of 8 s, and a last chunk that crosses two lossy paths in turn.

On 150 nodes at 1 Gbit/s, cut-through for 7 s fills the members' pools, and the rate collapses. **Bounding it by the number of unsent chunks was wrong:** `put-300` fell from 92.7 to 91.1%, `put-weak-section` from 92.1 to 89.9, and `put-satellite` from 80.8 to 78.0.
The harm depends on how many chunks the nodes hold at once, so the bound is now 1.5 chunks in transfer or forwarding for each known node.

## Slower links

| The mean share, % | `f9b22bd3` | Now |
|---|---|---|
| Simulated, three seeds: `put-satellite`; `put-weak-section` | 78.9; 92.3 | 79.9; 91.7 |
| Simulated, one seed: `put-100`; `put-300` | 94.1; 92.7 | 93.4; 93.0 |
| Likewise: `put-wireless`; `put-slow`; `put-short`; `put-evening` | 91.5; 92.1; 44.2; 69.3 | 92.6; 92.3; 44.9; 82.5 |
| Real, one run against the worst of three of 0.4.0: `link-100`; the slower upload of `link-satellite` | 89.9; 74.2 | 89.9; 75.7 |
| Likewise `link-short`, in seconds: median; slowest | 7.2; 9.1 | 7.1; 10.5 |

The three real runs passed the checker. Single simulated seeds differ by up to 3 points in either direction. **A wrong guess:** after one such seed of `put-satellite`, quotes dialled members on small networks again, to open their
connections early. Over three seeds that gave 78.2%, and it was not kept.
