# The test bed

## Problem

Loopback has no latency, loss, rate limit or firewall, and SIGKILL keeps the page cache. Both hide
the faults that this network has to survive. The development kernel has no netem.

## The shaper

A user-space delay line on a multi-queue TUN device. Segmentation offload is off, so that loss and
queue limits apply to packets of the MTU's size. A packet enters the receiver's downlink only when
it arrives there; reserving the downlink at send time would let a distant sender block a near one.

Measured with bulk TCP flows, one per link, BBR, 40 ms RTT, 0.5% loss, on one shared 32-core VM; one
run of 5 to 6 s each. "Late" is the share of packets that the shaper delayed by over 20 ms.

| Design | MTU | Threads | Offered, Gbit/s | Carried | Late | Cores |
|---|---|---|---|---|---|---|
| wake for each packet (`ppoll`), 64 reads a turn | 1500 | 4 | 1 | 0.94 | 26% | 3.3 |
| | 9000 | 4 | 5 | 4.6 | 49% | 3.8 |
| | 16384 | 8 | 10 | 9.8 | 5.6% | 5.1 |
| 0.5 ms tick, 4,096 reads a turn | 1500 | 4 | 1 | 0.97 | 26% | 2.9 |
| | 9000 | 4 | 5 | 4.8 | 44% | 3.4 |
| | 16384 | 8 | 10 | 9.9 | 0.35% | 4.1 |
| the same with more threads | 1500 | 8 | 1 | 0.97 | 0% | 2.5 |
| | 1500 | 16 | 2 | 1.94 | 0% | 4.3 |
| | 9000 | 8 | 2.5 | 2.5 | 0% | 1.9 |
| | 9000 | 16 | 5 | 5.0 | 0.07% | 4.1 |
| | 16384 | 16 | 10 | 9.9 | 0% | 5.0 |

The first guess was that wake-ups were the cost. The tick saved only 10 to 20% of the CPU under
load, and costs more when nearly idle (0.54 cores on 8 threads, against 0.17 on 4 before). The
profile is flat and mostly in the kernel's TCP, which runs inside the shaper's `write`, and flows
hash unevenly: four threads were at 56 to 91%. More threads were the fix; the default is 8.

Throughput does not reveal saturation: the first row carries 94% of its load with a quarter of the
packets late. So the shaper bounds each packet's own delay (the time since its queue was last seen
empty, plus its lateness at delivery). An RTT probe would sample only one thread's queue.

One flow without loss gets 19.9 of 20, 98.6 of 100 and 995 of 1,000 Mbit/s; the last at 8 ms RTT.
At 40 ms it gets 558, which fits the kernel's 4 MiB limit on a send buffer.

One flow on a 100 Mbit/s link at 40 ms and 0.5% loss shows how much the settings flatter a result:
96.5 Mbit/s with BBR at MTU 1500; 6.3 with Reno at MTU 1500; 29 with Reno at MTU 9000. CUBIC was not
measured: this kernel refuses it as a namespace's default, since it allows only Reno and BBR there.

## NAT without connection tracking

Both ends of a connection share one namespace, so conntrack would need a zone per node. A dynamic
nftables set of (node, contacted address) pairs needs none, and models the more dangerous NAT: one
that admits any port of a contacted address, and so passes a naive dial-back.

## Power loss

A loop device per node does not fit hundreds of nodes, and holding writes in memory until a sync
would have to emulate every read. The preloaded library lets each write through and logs what it
replaced; a tool reverts the log after the kill. Three details matter:

- A sync covers only the writes that preceded its start. Otherwise a group commit that acknowledges
  a write made during the sync would pass.
- A receipt that precedes its sync is exposed for about a millisecond. Syncs therefore stall for two
  seconds before the kill, during which a correct node signs nothing.
- Repair refetches lost chunks soon after the restart, so the disk is copied before it.

## Many hosts without a coordinator

Hosts exchange nothing. Each derives the whole plan from the seed (under 2 s for 30,000 nodes), and
the merge compares the plans' digests. Each gets its invitation and deposits from the ledger, and
its readers read only the links saved on that host. Samples are recorded as differences, for a
prefix of the key space, since 600 hosts can return only about 100 KB each.
