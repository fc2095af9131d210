# Figures of release 0.1.0

These were measured on the way to release 0.1.0, before its transfers, placement and membership were replaced and parity was added.
Its runs on many machines are in [scale-0.1.0.md](scale-0.1.0.md), and current figures in [the manual](../../docs/results.md).

## On shaped links

Real processes in [the test bed](../../docs/testing/testbed.md), on one shared 32-core machine, with stores in memory: 300 nodes of which
100 are undialable, uplinks of 5 to 500 Mbit/s, round trips of 20 to 200 ms and 0.1 to 1% loss.
Times run from the start of the command, with a cold peer cache, and every byte that is read is
compared. Each figure is one run of commit `0fe7772`, at a load average of 10 to 110, with an MTU of
16,384 and BBR unless it says otherwise. The command is `make scenario SCENARIO=NAME`.

| Measure | Scenario | Goal | Result |
|---|---|---|---|
| Put of 200 MiB at 20 Mbit/s | `speed-mixed` | 90% | 90.8% |
| Put of 1 GiB at 100 Mbit/s | `speed-mixed` | 90% | 93.4% |
| Put of 800 MiB at 100 Mbit/s with `--nat-entries 1000` | `speed-mixed` | 90% | 94.1% |
| Put of 7,200 MiB at 1,000 Mbit/s | `speed-1000` | 90% | **86.8%** |
| Put of 5,000 files, 1 GiB, at 100 Mbit/s | `speed-mixed` | 85% | 93.5% |
| Slowest of 30 puts at 20 Mbit/s while 7.5% of the dialable nodes drop; three runs of commit `7e5af0a`, [below](#the-miss-in-a-storm) | `speed-storm` | 75% | **73.5%** (68.4-75.0) |
| Bytes sent per file byte | all of these | 1.05 | at most 1.040; 1.048 in `speed-storm` |
| Get of 1 GiB at 100 Mbit/s: one file; 5,000 files | `speed-mixed` | 90% | 92.9%; 93.3% |
| Get of 7,200 MiB at 1,000 Mbit/s | `speed-1000` | 90% | 94.3% |
| Bytes received per file byte | both | 1.1 | at most 1.050 |
| First byte of a range from a cold client: p50, p99 of 649 reads | `speed-reads` | 1.5 s, 3 s | 1.38 s, 2.54 s |
| p99 of Zipf range reads before nodes fail, and from then on | `speed-reads` | at most doubled | 3.4 s, 3.2 s |
| Client's peak memory; open descriptors | all of these | 512 MiB; 256 connections | 425 MiB; 222 |

`speed-1000` needs about 12 cores without interruption and 62 GB of memory. It ran as the only
scenario on the machine, under `chrt --rr 1`, with its memory written once beforehand, because the
virtual machine is four times slower at the first use of a page. Beside compilers and other
scenarios, put fell to between 62% and 74%.

### The miss at 1,000 Mbit/s

The link needs 60.4 s for the file, and the goal allows 67.1 s. A run with the client's debug log, on
the client of commit `34d74d8`, took 68.9 s:

| Lost to | Seconds | Cause |
|---|---|---|
| The start | 0.9 | the ledger and a bootstrap node, a lookup, the quotes and the payment, in series |
| The first 11 s | 2.2 | no node of a new network has forwarded a chunk, so the client cannot tell the slow third from the others |
| The next 54 s | 1.5 | headers, quotes and losses; the link is full |
| The end | 3.9 | the last chunks whose groups have only slow members, despite hedges |

Only the third row grows with the file. At that rate, a file of 10 GiB would reach 90%.
The same fixed costs dominate short uploads: 16 simultaneous puts of 32 MiB at 100 Mbit/s, the first
ones of the network in `speed-reads`, take 8.5 to 16.9 s, or 16 to 32% of the link. They are too short
to earn a hedge within the limit on bytes sent.

### The miss in a storm

`speed-storm` ran on a 32-core AMD EPYC virtual machine that ran nothing else, with `RUN_DIRECTORY` in
`/dev/shm`, in turns with commit `af68efc`, which precedes the client's
[handling of slow nodes](../decisions/slow-nodes.md). All six runs passed the checker.

| Share of the uplink in runs 1, 2 and 3 | Slowest put | Median put |
|---|---|---|
| `7e5af0a` | 73.5%, 68.4%, 75.0% | 82.6%, 80.2%, 80.9% |
| `af68efc` | 72.1%, 72.3%, 75.5% | 80.3%, 81.5%, 81.4% |

The link needs 62.9 s for a file, and the goal allows 83.9 s. Each commit reached it in one run of three,
`7e5af0a` with no margin. In the other runs, one to four of the 30 puts took longer; the cause is not
isolated. During the run with 68.4%, the virtual CPUs waited 632 s in all for the host's, against 14 to 52 s in
the others.

### MTU 1,500 and loss-based congestion control

A large MTU and BBR both flatter the figures above. The test machine's kernel refuses CUBIC in a network
namespace, so CUBIC is not measured, and Reno stands in for it (`--set network.mtu=1500`,
`--set 'network.congestion_control="reno"'`). At this MTU, headers take 3.5% of the link.

| MTU 1,500 | BBR | Reno |
|---|---|---|
| `speed-20`, put; commit `a558785` | 88.9% | 76.8% |
| `speed-100`, put | 91.8% | 56.7% |
| `speed-100`, get | 89.1% | 86.8% |

The Reno figures at 100 Mbit/s are of commit `762c5f4`. One Reno flow carries only a few Mbit/s at
these loss rates, and the client at first mistakes such slow transfers for a full link: that put ran at
a third of the link for a minute, and at 88% after it. Nodes and clients select BBR wherever the kernel
permits it; see [transport](../../docs/reference/transport.md).

### Against the tag `baseline`

`speed-short` has six clients, each of which moves 200 MiB at 100 Mbit/s; the link needs 16.8 s. In one
run on the present nodes, the two builds of the client took turns, the present one first. A second run
used the baseline's ledger, nodes and clients, so the two builds of the node did not alternate. The six
gets of a run are simultaneous, on separate links.

| Client | Nodes | Put, s | Bytes sent | Get, s | Bytes received |
|---|---|---|---|---|---|
| `0fe7772` | `0fe7772` | 21.5, 25.9, 19.6 | 1.02-1.03 | 19.4, 19.9, 19.8 | 1.06-1.08 |
| `baseline` | `0fe7772` | 28.3, 27.1, 29.7 | 1.06-1.07 | 18.9, 19.9, 21.9 | 1.02-1.04 |
| `baseline` | `baseline` | 23.5 to 28.4; median 25.5 | 1.03-1.05 | 19.4 to 27.7; median 21.4 | 1.03-1.07 |

## On one machine

Commit `5627689` on a 32-core AMD EPYC virtual machine that ran nothing else, with one virtual disk
(ext4) for all nodes, the input and the output. Loopback, new random data, 5 copies, no standbys;
fsync, encryption and payment are on, and every byte is compared.

```sh
make bench BENCH_OPTIONS='--nodes 6 --standby-count 0'
```

Each cell is the median and range of three alternating runs. Larkspur transferred 2 GiB, and the
others 1 GiB in 1 MiB chunks with fsync. Speed varies by up to 2x between virtual machines, so
compare only within this table.

| | put, MiB/s | get, MiB/s | CPU of all nodes, s per GiB put | Node memory, idle / peak MiB |
|---|---|---|---|---|
| **Larkspur** | **339** (314-346) | **491** (431-1,163) | **18.3** (17.9-18.3) | **16 / 38** |
| Larkspur at the tag `baseline` | 224 (212-238) | 544 (519-705) | 20.4 (19.7-22.0) | not measured / 47 |
| SeaweedFS 4.18, which syncs one copy | 209 (202-213) | 527 (494-594) | 38.5 (37.1-39.2) | 119 / 213 |
| Kubo 0.40.1, at the third of 5 pins | 104 (102-104) | 132 (106-135) | 123 (119-128) | 73 / 153 |
| Garage 2.2, quorum 3 | 88 (84-88) | 112 (107-114) | 63.6 (61.2-66.4) | 31 / 88 |

Larkspur's get reads from the disk and syncs its output; the others read from the page cache and do
not sync. The client peaked at 411 MiB in put and 307 MiB in get.

| Goal | Result |
|---|---|
| Half of the best peer's CPU | 0.48x SeaweedFS |
| put at 4x Kubo, 4x Garage, 2x SeaweedFS | **3.3x, 3.9x, 1.6x** |
| get at 2x Kubo and Garage | 3.7x, 4.4x |
| get at 1 GiB/s, and at 2x SeaweedFS | **in one run of three** |
| 10 Gbit/s from a client on 4 cores | **put 6.4 Gbit/s, get 9.4** |

**Put is bound by the disk.** Its five copies are 1,660 MiB/s, while six `fio` writers with direct I/O
and a sync per 4 MiB reached 1,240 to 1,540 in the same rounds. The goals need 1,750 to 2,090.

**Get is bound by writing its output.** In the slow runs the client's window was full of fetched
chunks and its CPU time was unchanged. With nodes and output in memory, get holds 1,100 MiB/s (below).
The likely cause is that this machine fills memory that it has not used before, such as new page
cache, at only 320 to 760 MB/s; that was not isolated.

### The client alone

With `--nodes 16 --standby-count 0 --directory /dev/shm --client-cores 4`, in three runs, put reached
764 to 799 MiB/s at 4.8 to 5.0 s of CPU per GiB, and get 1,100 to 1,139 MiB/s at 2.7 to 2.8 s.
10 Gbit/s on 4 cores leaves 3.4 s per GiB. In put, cryptography, TCP and reading the source alone
take 4.0 s.

### Profiles

Seconds of CPU per GiB, from one run each with `--profile DIRECTORY`, which needs `perf`:

| | All 6 nodes, put | Client alone, put | Client alone, get |
|---|---|---|---|
| SHA-256 and AES | 7.7 | 2.2 | 1.3 |
| Signatures | 0.7 | 0.9 | |
| TCP | 3.3 | 0.6 | 0.2 |
| File reads, writes and syncs | 0.3 | 0.3 | 0.5 |
| Copies in user space, mostly in TLS | 1.5 | 0.2 | 0.2 |
| Larkspur's own code | 1.0 | 0.2 | 0.1 |
| The rest: `malloc`, TLS records, SQLite, wake-ups, interrupts | 3.7 | 0.8 | 0.4 |
| Total | 18.2 | 5.2 | 2.7 |

### Other commands

Seconds, with `--nodes 6 --standby-count 0 --commands`: the median of three runs for the 2 GiB file,
and one run for the others.

| | `--mib 1` | 2 GiB file | `--input card`: 5,000 files | `--input small-files`: 50,000 files |
|---|---|---|---|---|
| Start-up (`wallet balance`) | 0.02 | 0.03 | 0.02 | 0.02 |
| `ls LINK` | 0.02 | 0.02 | 0.07 | 0.43 |
| `cat` of one byte | 0.03 | 0.03 | 0.03 | 0.04 |
| `cat` of the largest file | 0.03 | 1.5 | 0.04 | 0.03 |
| `verify` | 0.03 | 4.2 | 2.6 | 0.70 |
| `verify --source` | 0.04 | 4.1 | 4.1 | 3.5 |
| `put --dry-run` | 0.04 | 0.45 | 0.45 | 1.5 |
| `put` again | 0.05 | 4.9 | 3.1 | 1.7 |
| `put` after a kill at half | | 4.0 | 4.1 | 1.8 |
| `get` after a kill at half | | 1.4 | 3.4 | 2.8 |

`verify` makes every holder read and hash its copy, and so does a repeated `put`, before the holder
signs a receipt. Here they all share one disk, from which `verify` reads the file six times, at
2,900 MiB/s. The card is put at 336 MiB/s and fetched at 896. The small files, 221 MiB, are put at 119
and fetched at 81 MiB/s; on a like machine `cp -a` and `sync` copied them at 71.

### The client's local work

`build/release/bin/archive_benchmark SOURCE OUTPUT` reads and encrypts, restores durably, and
compares, with the chunks in memory. These are ranges of CPU seconds over three runs on one shared,
loaded 32-core machine with ext4, as of commit `bad22f5`. Encryption uses up to 8 threads.

| Source | Chunks | Read and encrypt | Restore | Compare |
|---|---|---|---|---|
| One file of 1 GiB | 1,026 | 2.4-2.8 | 1.2-1.3 | 2.0-2.2 |
| 5,000 files, 952 MiB | 972 | 2.6-2.8 | 2.1-2.7 | 2.1-2.4 |
| 20,000 files, 28 MiB | 33 | 0.7-0.9 | 2.7-5.2 | 1.9-2.1 |

## Simulator

All figures are simulated. In the storm, nodes start within 3 minutes and idle for 5. Then 10 chunks
per dialable node are preloaded, and 7.5% of the dialable nodes drop within 10 minutes under uploads
and Zipf reads of 63 chunks a second each. Rates scale with the size. The run had no violation.
Computation takes no time in it, so it holds only for nodes with CPU to spare.

| `make sim-storm`, seed 1, commit 2ebc85a | 30,000 nodes |
|---|---|
| All nodes active or `unreachable`, after the last start | 15 s |
| Undialable nodes ever in a table | 0 of 10,000 |
| Exact lookups, before and after the storm | 20,000 of 20,000 |
| Queries per cold lookup | 5.3 |
| Peers per table, mean / max | 581 / 613 |
| Idle bytes sent per second, mean / p99 / max | 1,880 / 4,095 / 7,709 |
| Idle bytes received per second, mean / max | 1,835 / 7,182 |
| Idle dials per second; outbound connections, mean | 0.24; 91 |
| Nodes dropped | 1,500 |
| Uploads and reads; failed calls | 42,947 and 63,748; 0 |
| Time to save a chunk, p50 / p99 | 2.6 / 5.4 s |
| Time to read a chunk, p50 / p99 | 1.3 / 41 s |
| Chunks saved; lost | 242,947; 0 |
| Every chunk on its whole group, after the last drop | 54 s |
| Repair bytes; their ratio to the missing replicas | 4.1 GiB; 1.00 |
| Replicas on the dropped nodes | 113 GiB |
| Peak memory of the simulator | 9.7 GiB |

The reads include the final check, in which each client starts 100 at once. That takes 42 s at
20 Mbit/s, and sets the p99.

Idle figures are per dialable node; an undialable one sends 33 bytes a second. Standbys replace most
dropped replicas without a transfer, and the run ends before their refill, which waits an hour. The
run takes 220 CPU-minutes, or 46 minutes on 8 threads of a busy machine.

`make sim-campaign` takes 110 CPU-minutes. It passed all 10,000 seeds at commit 301635c. Any
change to the protocol makes the same seeds different runs. The last faults that campaigns found
appeared in 1 seed in 1,000 to 5,000, so a pass does not show that none is left.

`slow-tenth` and `slow-third` measure gigabit clients among slow nodes, in about 5 minutes each, without the
checker; the next section has their figures.

`larkspur-sim run shared-cores --nodes N` starts a network within 400 s, with 50 nodes on each core of
a slow virtual machine (figures as of commit c0d38a0). [join-cost.md](join-cost.md) compares it with real machines.

| Nodes | Dials per dialable node | Busy time of a core | Join, p50 / p99 |
|---|---|---|---|
| 1,000 | 529 | 162 s | 7 / 18 s |
| 5,000 | 894 | 256 s | 9 / 33 s |

`larkspur-sim run shared-core-storm` kills 7.5% of 667 dialable nodes within 5 minutes, under uploads, on cores that
are as busy as the real machines were before their storm. Seeds 1 to 4 at commit 7e5af0a, with a temporary counter of
evictions and without the final recovery checks:

| Mean load of a core: before; in the storm; after it | Live peers evicted | Repair after the last kill |
|---|---|---|
| 65-66%; 73-74%; 51-52% | 0 | 10 to 16 s |

## Simulated transfers

`make datapath-campaign` runs production nodes, clients and ledger on virtual time. The simulated
links have latency, loss and rates, but no congestion control, so real TCP does somewhat worse.

Transfers of one minute from a cold peer cache, on 200 nodes with uplinks of 5 to 500 Mbit/s, as of
commit `762c5f4`:

| Client's link | Upload | Bytes sent | Download | Bytes received |
|---|---|---|---|---|
| 20 Mbit/s | 96.0% | 1.015 | 96.2% | 1.030 |
| 100 Mbit/s | 95.8% | 1.008 | 97.8% | 1.003 |
| 1,000 Mbit/s | 93.4% | 1.009 | 94.9% | 1.002 |
| 300 Mbit/s for two minutes, on 2,000 nodes with 2,000 NAT entries | 96.6% | 1.004 | 98.5% | 1.002 |

`larkspur-sim run slow-tenth` and `slow-third` give some of 3,000 nodes round trips of 1 to 10 s, and kill
nodes at 7.5% in 10 minutes. The clients have 1,000 Mbit/s and start with a cold cache, and the reader
keeps 256 chunks pending, where `cat` keeps 224. As of commit `7171c83`:

| Slow nodes | Upload, default options | Upload, `--nat-entries 200000` | Reading 4 GB |
|---|---|---|---|
| 10% | 99% of the link | 99% | 50 s |
| 30% | 55% | 68% | 83 s |

| Scenario on 60 nodes | Result | As of commit |
|---|---|---|
| Load at one and at five times the nodes' capacity | 372 and 386 Mbit/s saved | `d266235` |
| 80,000 chunks while 5% of the nodes refuse every quote | all saved and paid once; 9% as a variant | `4d25462` |
| 80,000 chunks with lost votes and payment replies, node restarts and client crashes | within 0.1% of the cost without faults | `4d25462` |

A restarting node leaves its groups, whose majority price can then differ. In a network of 20 nodes
with three price levels, where one node is in a quarter of all groups, that moved the cost of a file
by -0.4 to +1.1% (commit `e9d0900`). No chunk is paid twice.

## Repair

Simulated, as of commit `d135faf`: `larkspur-sim run SCENARIO --seed N`. 160 dialable nodes store
160,000 chunks of 1 MiB, and a quarter of the nodes lose power at once while uploads and reads
continue. Links are 10 Mbit/s up and 50 down, or 5 to 1,000 up in `bandwidth-mixed`. Times start at the
failure, and the ratio is that of the repair time to the bound.

| Scenario, seed | Positions | Standbys | Bound | Repair | Ratio | Sent, GiB | Chunks per node, mean / max | Lost chunks |
|---|---|---|---|---|---|---|---|---|
| `bandwidth`, 1 (the defaults) | 16 | 2 | 439 s | 525 s | 1.20 | 46 | 7,000 / 9,085 | 0 |
| `bandwidth`, 2 | 16 | 2 | 328 s | 435 s | 1.33 | 45 | 7,000 / 8,277 | 0 |
| `bandwidth-mixed`, 1 | 16 | 2 | 284 s | 360 s | 1.27 | 49 | 7,000 / 8,810 | 0 |
| `bandwidth-16-0`, 1 | 16 | 0 | 1,365 s | 1,540 s | 1.13 | 191 | 5,000 / 6,372 | 173 |
| `bandwidth-1-2`, 1 | 1 | 2 | 1,269 s | 1,670 s | 1.32 | 44 | 7,000 / 9,996 | 0 |
| `bandwidth-1-0`, 1 | 1 | 0 | 3,730 s | 3,735 s | 1.00 | 191 | 5,000 / 9,996 | 0 |

No replica was sent twice. In the first run, chunks left with 1, 2, 3 and 4 copies got a new one
after 77, 106, 159 and 265 s on average. The traffic excludes the later refill of standbys.

In `bandwidth-short` and `bandwidth-short-mixed`, 15% of 200 nodes fail; their ratios are 1.37 and 1.39
(commit `74dcb5d`).

When nothing is missing, the traffic hardly depends on the store's size. Among 14 simulated nodes, a
comparison with one identical neighbor takes 3.1 KB at 5,000 chunks (`replication_test`) and 3.3 KB at
700,000 (`make replication-campaign`; commit `e08e095`).

## Routing

Simulated, routers alone: `make bench-routing`. 1,200 nodes start within 20 s from 3 bootstrap nodes;
a third are undialable; round trips are 20 to 200 ms. `ROUTING_NODES` sets the size. As of commit
`c0d38a0`:

| Measure | Result |
|---|---|
| Time to the final state: median, 99th percentile | 7.6 s, 21 s |
| Per dialable node in the first 140 s | 384 peers, 617 dials, 3.6 MB sent; a bootstrap node sends 12 MB |
| Idle | 1.8 KB/s each way with headers and handshakes; 0.20 dials/s |
| Exact lookups, of 1,000 each by a cold and a warm client | 100%, also 120 s after 7.5% of the nodes drop |
| Queries per lookup | 4.2 cold; 1.03 warm, and 1.2 just after the drop |
| Table entries for dead or undialable nodes, at both times | 0 |

Real processes on one shared, heavily loaded machine, on loopback: `larkspur devnet up --nodes 50`
returns in 1.9 s (commit `afbbadd`). With 300 nodes, a whole idle node uses 0.23% of a core and sends 8
packets a second (commit `c0d38a0`).

## Transport

`make bench-transport`, on one shared and loaded AMD EPYC VM, over loopback. The CPU per
connection is as of commit `c0d38a0`, and the other figures of this section as of `e740142`.

| Measure | Range of three runs |
|---|---|
| 1 MiB payloads, per CPU-second | 1.22 to 1.29 GB sent, 1.37 to 1.41 GB received |
| CPU per 100-byte call, each side | 2.2 to 2.8 us |
| CPU per new connection, each side | 0.51 to 0.70 ms |
| Heap per idle connection, each side | 17.1 KiB |

With `--payloads-only --concurrency 4` and its two addresses on the test bed's shaper (5 Mbit/s, 40 ms
RTT), the benchmark moves 4.7 Mbit/s while a heartbeat on the same connection takes a median of 87 ms.

A node flooded by 620 connections that leave chunks unread, and bodies and TLS records unfinished,
peaked at 49 MiB and still answered (`tests/system/test_flood.py`, which requires under 64 MiB).

## The chunk store

From one shared, loaded machine with 32 cores and ext4 on a virtual disk. The first table is as of
commit `7b7ea70`, before full chunks were written without a copy, and the rest as of `7237399`.

| `make bench-store`: 1 MiB chunks, three runs | 1 caller | 16 callers |
|---|---|---|
| Durable puts per second | 617-898 | 754-1,040 |
| CPU per put, ms | 0.49-0.73 | 0.37-0.49 |
| Verified gets per second, from the disk | 335-528 | 1,135-1,309 |
| Removals per second | 668-865 | 600-859 |

| `make bench-large-store`: a node process with 700,000 chunks of 64 bytes, one run | |
|---|---|
| Serving / active after SIGKILL, with the index in the page cache | 1.4 s / 3.4 s |
| Peak resident memory | 17 MiB |
| Requests and responses of 10 reconciliations with identical neighbors | 360 bytes |

If its index is lost, that store takes 33 s to open (`store_benchmark open`).

## Failover

`make test-ledger-failover` (as root) injects these faults while four clients upload. After each, the
payment rows must equal the clients' receipts, and every balance must be exact. Measured on one
shared, loaded machine, as of commit `16f1ab3`:

| Fault | Slowest upload of 3 MiB, s |
|---|---|
| each ledger process killed, then paused | 16 |
| the primary's host killed, twice | 23 |
| the primary cut off from everything | 29 |
| the primary cut off from the other hosts, but not from the ledger | 32 |
| the synchronous standby killed, twice | 13 |
| the synchronous standby cut off | 13 |
