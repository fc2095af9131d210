# Hole punching, and why it does not fix the large read

**Problem.** Relays carried two thirds of an 80 GB read among 7,500 nodes. Hole punching was expected to fix that.

**It cannot.** `larkspur-sim run large-read` separates the two reasons for a relayed chunk. Readers already avoid holders behind NAT, and the
relayed bytes are those of dialable holders, for which the client had no dial left. A punch is a dial too.

Simulated, one seed: 20,000 chunks at 1 Gbit/s from 7,500 nodes in 64 sections, with 256 connections.

| Reader | Relayed | From behind NAT | Duration, s | Its dials | Peak NAT entries |
|---|---|---|---|---|---|
| Within the dial budget, as before | 68.7% | 0.05% | 178 | 5,177 | 894 |
| Beyond it; a Linux router | **0.08%** | 0.08% | 178 | 20,374 | 1,488 |
| Beyond it; a router with 8,192 entries that keeps each for 120 s | 31.6% | 0.95% | 220 | 14,273 | **full for 45 s** |

The nodes made 24,000 fewer dials in the second read than in the first, and no hole was punched in either. Among 2,400 nodes the share fell from 33.5 to 0.12%.

So there are two changes, for two different networks.

## Dials beyond the budget

A gigabit read needs about 100 dials a second, and the budget of 4,000 in 120 s permits 25.

| Option | Verdict |
|---|---|
| Wait for a dial | About 270 Mbit/s among 7,500 nodes, by calculation. |
| Keep 1,500 connections | Would do among 7,500 nodes, but among 30,000 only 30% of the chunks have a connected holder. Calculated. |
| Choose holders that cover several chunks of the read-ahead | A holder has 0.2 other chunks of 224 among 5,000 dialable nodes, and 0.05 among 20,000. Calculated. |
| Read the file in the order of its addresses | 16 dials a second for 80 GB, but 41 for 20 GB, by calculation. It needs writes at random offsets, which pipes and exFAT do not suit. |
| **Count a reset connection for 10 s** | Chosen. On a Linux router in a namespace, every entry that a finished `get` left was in state `CLOSE` with at most 10 s to live. |

Other routers keep such entries for a minute or more, and no probe from inside tells the lifetime: a packet that does not arrive proves nothing.
So the client finds out by its own stalled dials, which is after the table is full. A slow increase of the rate would shorten the outage, but the
first two minutes of each read would then be relayed: 12% of 80 GB. `--nat-entries` keeps its strict meaning.

## Hole punching

It matters where most holders are behind NAT, and for copies between two such nodes. Real processes behind real NATs on one machine, one run each:
300 MiB at 25 MiB/s, with 8 relayed nodes that have nearly all the weight, and 5 relays.

| Programs | Punches | Relayed bytes per byte: `get` | `put` |
|---|---|---|---|
| Relays of 0.3.0 | 0 | 0.97 | 6.67 |
| Relayed nodes of 0.3.0 | 0 | 0.96 | 6.68 |
| All new | 80 | **0.039** | **0.40** |

`tests/system/test_hole_punching.py` has routers that drop, reject, have no filter, or randomize ports, 40 ms apart. The clients behind the first three
reached all 6 nodes behind the first three, 18 of 18. No punch passed a router that randomizes.

| Question | Options | Choice |
|---|---|---|
| How does an end learn its public port? | a new connection to the relay from a reserved port; the open one's port | The open one's. It saves two handshakes, so a failed punch costs four small calls and a few SYNs. On Linux every dialled socket then needs `SO_REUSEADDR`, because `connect` shares ports between sockets. |
| What does an end do after a reset? | wait, as an earlier experiment did for 200 ms; dial at once | At once. That experiment had 2 successes in 20 between rejecting routers at a skew of 100 ms. A socket that is always dialling is always open to the other's SYN. |
| Where does the connection live? | the connection pool; a pool of its own | Its own. Admission, dial-backs and relay selection all ask `is_connected`, and each would have needed an exception. |
| When to punch? | at the first call; at the second transfer | The second transfer. On a large network most nodes get one, and a punch never serves the transfer that starts it. |
| How to stop behind a symmetric NAT? | detect it through two relays; a token bucket that successes refill | The bucket. It also covers firewalls and proxies. |

The test bed's firewall matched only listening ports, so a punched connection would have crossed its partitions. It now matches those too.

**Not tested:** a punch from real Windows or macOS, IPv6, and routers other than Linux.
