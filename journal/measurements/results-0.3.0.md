# The figures of releases 0.2.0 and 0.3.0

A missed goal is bold. A commit names the code that was measured. Unless a figure names release 0.3.0, it is from 0.2.0 or before.

## On shaped links

A share, in percent, is the file's bytes per second over the link's rate, from the start of the command, with default
options, an empty peer cache and new random data. Every byte that is read is compared. The MTU is 1,500. Headers
and parity leave `put` at most 93.5%, and `get` 95.5%.

### Real machines with CUBIC

`cubic-150` on [many machines](../../docs/testing/scale.md) at `203e590`, with `--set seed=` 411 to 413: 150 nodes, a third of them relayed, on 50 virtual machines of one core.
Uplinks are 8 to 300 Mbit/s, round trips 25 to 160 ms, and loss 0.2 to 0.5% each way. Nothing was tuned on this mix. All checks passed.
Release 0.1.0 ran the same seeds [just before](../measurements/scale-0.2.0.md#the-headline-runs). It often outlasted the scenario; † is its rate until then.

| Measure | Goal | Three runs | 0.1.0 |
|---|---|---|---|
| `put` of 86 s at 20 Mbit/s | 90% | **88.2**, 90.2, **89.4** | 64, 48, 41† |
| At 100 | 90% | **89.4, 89.6**, 90.0 | 49, 32†, 27† |
| At 300 | 90% | **87.8, 87.7, 89.1** | 11†, 20†, 24† |
| Those three with BBR everywhere, one run | 90% | **87.3; 88.2; 80.8** | |
| `get` at 20 | 90% | 90.7, 91.5, 92.1 | 88†, 80† |
| At 100 | 90% | **89.1**, 92.0, 92.7 | 84† |
| At 300 | 90% | **89.4, 86.2**, 91.5 | not reached |
| `put` at 5 Mbit/s: by the link; by `--bwlimit` | 85% | 87.6, **84.4**, 87.8; 90-93 | 76-80; 74-79 |
| `get`, likewise | 85% | 89-94; 97-99 | 43-48; 24-29† |
| 32 MiB at 100 Mbit/s: median; slowest of 16 | 6; 8 s | **7.1-7.4; 8.4-9.2** | 23-50†; 42-98† |
| Added round trip at 20 Mbit/s behind a 500 ms queue, p95: `put`; `get` | 100 ms | **120, 108**, 98; **112-164** | 139, 214; not reached |
| Client's CPU per GiB of `put` at 100, with the kernel's | no more | 14.0-15.8 s | 16.4 s |
| Client's peak memory | 512 MiB | 441 | 416 |
| All nodes' CPU per saved chunk, with the kernel's | 40 ms | **112-113** | 168, one run |

The present code has **not** run this on 2,400 nodes (`cubic-2400`), at 0.5 and 1 Mbit/s (`cubic-slow`) or for 15 minutes (`cubic-long`).
[Earlier code](../measurements/scale-0.2.0.md#the-first-cubic-figures) has, without relayed nodes.

### The test bed

`tools/bench_links.py build/release/bin` at `203e590`, in turn with 0.1.0, on 32 quiet cores: [the test bed](../../docs/testing/testbed.md), Reno, four sections, a third of the nodes relayed.

| `put`, three runs | Goal | Result | 0.1.0 |
|---|---|---|---|
| 100 Mbit/s | 87% | 90.4, 90.2, 90.8 | 55-60† |
| Without relayed nodes | within 2 | 90.6, 91.0, 90.4 | |
| p99 per chunk; CPU per GiB | no more | 13.7-14.0; 11.1-12.9 s | 14.5-15.6; 13.4-15.9 |
| Fair queueing, other links: 20; 100 Mbit/s | 87% | 88.9-90.5; **83.1**, 89.0, 89.1 | 61-72†; 52-55† |
| 32 MiB: median; slowest | 6; 8 s | **7.0-7.1; 8.4-11.4** | 18-21; 22-27 |
| While nodes hang or die | 5 s more | 7.7-8.7; 8.3, 9.1, **12.6** | 16-21; 22-24 |

One run each at `c5b6019`, on a shared machine: `link-slow` puts 84.4, 85.5, 86.2 and 87.8% at 0.5, 1, 5 and 20 Mbit/s (goals: 82; 87 at 20).
At `3936827`, the slowest put of `speed-storm` reached **80.5 and 80.9%** on 32 idle cores, and **49%** in the fault scenarios' run (goal: 85; 0.1.0: 73.5).
At `5fcf7cb`, an invalid run of `link-300` put only **64%**, so the CUBIC figure at 300 Mbit/s [may not hold](../decisions/delegated-forwarding.md#the-window-on-fast-uplinks).

| One run each | Scenario | Goal | Result |
|---|---|---|---|
| Worst 30 s under 5x overload, of the peak; with 21 clients and no relayed nodes | `overload` | 90% | **87.7%; 89.4%** (0.1.0: 87%) |
| With full and failing disks | `overload-disks` | 90% | **86.3%** |
| The largest node in those | | 64 MiB | 40 MiB |
| CPU of all nodes per saved chunk, above idle | `node-cpu` | 40 ms | **151-191 ms** |

| Reads, with relayed nodes ([method](../decisions/first-byte.md#runs)) | Scenario | Goal | Result |
|---|---|---|---|
| First byte, cold: p50; p99 | `speed-reads` | 0.9; 1.8 s | **0.94-1.09**; 1.3-**2.2** |
| Warm | `speed-reads` | likewise | 0.64-0.73; 1.1-1.76 |
| With 30,000 records | `speed-reads-cached` | likewise | **0.98-1.15; 2.0-3.8** |
| `get` at 0.5, 1, 5, 20, 100, 300 Mbit/s | `link-slow`, `-100`, `-300` | 85-90% | 86.2, 91.2, 93.5, 93.5, 93.1, 91.2 |
| `put --verify` of 3 GiB, after rereading | `link-verify` | 15 s | 4 s |

### Simulated

`larkspur-sim run NAME` at `91dcdf7` (the first two rows at `f82df91`), one seed, without parity.

| Measure | Scenario | Goal | Result |
|---|---|---|---|
| 10 GB at 1 Gbit/s with BBR: `put`; `get` | `gigabit` | 90% | 90.4%; 93.6% |
| 80 GB at 10 Gbit/s with BBR and a raised `--nat-entries` | `ten-gigabit-put`, `-get` | 8.5 Gbit/s | 9.1; 9.3 Gbit/s |
| That `put` with default options | `ten-gigabit-put-nat --nodes 2250` | 8 Gbit/s | **5.5 Gbit/s**; CUBIC: 0.3-0.9, unfinished |
| `put` at 1 Gbit/s while 30% of 3,000 nodes answer 1 to 10 s late | `slow-third` | 85% | 98% |
| The probes of an 80 GB card, beyond reading it | `verify-card --nodes 1200` | 15 s | 0.8 s |

A test bounds the cost of a member that hangs during the last chunk by 5 s.

### The misses

- **`put` of 86 s** needs 92 s at the ceiling, and the goal allows 95.6. The start takes about 1 s, the last chunks' lossy flows 2 s, and the catalog's
  record 0.3 s. At 300 Mbit/s, copies of late chunks add up to 3% to the bytes. The same fixed costs are the miss at 32 MiB. BBR's lower steady rate is unexplained.
- **The first byte** has a [bound](../decisions/first-byte.md) of 0.82 s when cold.
- **Under overload** the worst windows are [the last ones](../decisions/delegated-forwarding.md#what-remains), in which uploads end.
- **A node's CPU** has a [bound](../measurements/node-cpu.md) of about 50 ms, half of it for 12 handshakes.
- **With default options** 256 connections limit a client to as many coordinators.
- **Not measured:** real links above 300 Mbit/s, and 0.1.0 on the larger network.

## Thousands of nodes

`quarter-scale` on [many machines](../../docs/testing/scale.md) at `77ab5f77`, one valid run: 7,500 nodes, a third relayed, 39 to a core, on the
[same paths](#real-machines-with-cubic) with CUBIC. The MTU is 60,000, and `--bwlimit` the only rate limit. Within 10 minutes 406 nodes died, 156 of them as silent machines.
**`full-scale`, with 30,000 nodes, has not run.**

| Measure | Goal | Result |
|---|---|---|
| Failed checks, of 38 | 0 | **2**, both in the start; P1 to P5 held |
| Chunks saved per second: in the storm; then for 2 minutes | 158; 315 | 179; 357 |
| Slowest upload in the storm | 85% | 96% |
| 80 GB: saved; read back whole by one client | | 666 s; 646 s |
| Every sampled chunk on its group, after the last death | 120 s | 22 s |
| Peak memory of a node; of a client, MiB | 64; 512 | 41; 482 |
| An idle node's share of a core, median | | 0.20% |
| CPU per saved chunk above idle: nodes; whole machines | | 93 ms; 235 ms |
| Payload that relays carried: overall; in the 80 GB read | 5% | 4.5%; **about two thirds** |

On two saturated machines, 12 nodes needed over 120 s to become active (`liveness.active`). Another machine was lost with its log, so the
evictions of its nodes count as false (`liveness.evictions`).

At `39368272`, `one-section` and `two-sections` each passed twice. [The journal](../measurements/scale-0.2.0.md#rehearsals) has the earlier failures.

## On one machine

`make bench BENCH_OPTIONS='--nodes 6 --standby-count 0'`, three runs: put 291-380 MiB/s, get 443-662, and 17.1-19.8 node CPU seconds per GiB, [like 0.1.0](../measurements/node-cpu.md#on-loopback).

### The catalog and cards

`TMPDIR=/dev/shm make bench-library`: real processes with three nodes, on one 32-core machine at a load average of
about 85. Seconds; a range is three runs, and any other figure one. "Remote" adds a round trip of 100 ms to the
ledger, but not to the nodes. Each upload has 20 files.

| Command | 10 uploads | 10,000 uploads |
|---|---|---|
| `ls`, remote (goal: 1) | 0.34-0.37 | 0.51-0.66 |
| `find`, remote (goal: 1); its first run, local | 0.34-0.37; 0.08 | 0.51-0.65; 2.9 |
| `init --recovery-key`, remote | 0.45 | 1.7 |
| `rename`; `forget`; `put --into --verify` of 100 bytes; all remote | 0.45; 0.46; 1.4 | 0.60; 0.56; 1.6 |
| `verify --all --sample 1 --report` | 0.12 | 11 |
| `key rotate` | 0.05 | 0.04 |

| Command, on files of 4 KiB | 50 files | 50,000 files |
|---|---|---|
| `get --mhl` | 0.05 | 7.9 |
| `put --verify` of that copy, with its history | 0.16 | 8.3 |
| `get --update --include` of a tenth, all present | 0.05 | 1.9 |

The home grows by 1.6 GB per TB saved, from one run of 474 chunks on 12 local nodes.

### Through a proxy

A `put` of 300 MiB to a 7-node devnet takes 2.3 to 2.9 s through microsocks on loopback, and 2.0 s
directly, in three alternating runs on a loaded machine. `doctor` takes 0.04 s there, and about 6 s when
no host answers. The speed on Windows and macOS is not measured.

## Fault scenarios

`make scenario SCENARIO=NAME` at `3936827`, once each, on 4 or 8 cores, or many machines for the two storms. Of 39 runs, 29 passed every
[check](../../docs/testing/promises.md). None violated P1, P2, P4 or a repair deadline.

These ran again on development builds of 0.3.0, between `c42e4b5` and `f127fc7`, on 8 cores of a shared machine:

| Scenario | Runs, in order |
|---|---|
| `overload`, `dishonest-nodes`, `interrupted-blocks`, `once-full-nodes`, `slow-links`, `hung-disks`, `smoke` | passed |
| `slow-nodes-fail`, `mass-join` | failed; passed after a fix |
| `absent-holders` | **failed three times**, twice with inexact lookups; then passed three times after fixes. The cause is not isolated |
| `overload-disks` | **failed** beside another run, with 58% of its peak goodput; passed alone, without a fix |
| `partitions` | **failed seven times, and was invalid twice**, on saturated cores or a saturated disk. In the last run one node withdrew after 130 s instead of 120, and two copies went to the next rank |
| `overload-churn` | invalid; **goodput falls to 67% and 65% of its peak** |
| `overload` without relayed nodes | **16, then 26, of 34 commands outlast the run** |
| `slow-downlinks` | invalid twice; passed in 315 s; **failed in 360 s**, against a limit of 345 |
| `nightly-absences` | **invalid**; no check failed |

These ran at `61c85c7`, on 2 to 4 cores of a shared machine unless stated:

| Scenario | Result |
|---|---|
| `crashes`, `dishonest-nodes`, `distant-signer`, `heavy-churn`, `mass-failure`, `nat-restarts`, `overloaded-nodes-fail`, `relay-failures`, `shrinking-sections`, `two-homes`, `unreachable-signers`, `withheld-quotes`; on 8 cores `overload` and `overload-disks` | passed |
| `disk-faults` | **failed** `P4.surplus_price`: 4 of 6,657 quotes |
| `forwarder-failures` | **failed** P3 and P5 on 2 saturated cores, and `P4.surplus_price` on 4 |
| `resumed-uploads` | **failed** `P5.silence`: 11.1 s once |
| `churn-storm`, which had 40 cores for 0.2.0 | **failed** on 4 saturated cores: one chunk's `P1.group`, and 30 of 38 commands unfinished |

These ran once at `5e48894`, on 4 cores of a shared machine unless stated:

| Scenario | Result |
|---|---|
| `hung-disks`, `interrupted-blocks`, `mass-join`, `refused-quotes`, `slow-links` | passed |
| `absent-holders` | **failed** `P1.group` in 17 of 668 cases |
| `partitions`, on 8 cores | **failed** `admission.withdrawal`: a node whose port had opened was still relayed after 120 s |
| `overload-churn`, on 8 cores | **failed** `P5.goodput` |
| `slow-nodes-fail` | **failed** `liveness.active` |
| `mass-restart`, `nightly-absences`, `slow-downlinks` | **invalid**: the shaper was saturated; no check failed |

On later commits, no scenario but `smoke` has run, nor have `make mutations` and the whole of `make sim-campaign`.

`make mutations` **failed** at `faaeda4`, with all runs on 16 overloaded cores: 11 of 18 broken builds were caught with passing controls. For four, a check had no case.
For the other three, the intact build also failed `P1.group`, for one chunk whose signer had become unreachable.
Those seven ran again on 32 nearly idle cores, without a fix, and all were caught with passing controls.

## Repair

| `make sim-year-one`, `sim-released-year-one`: 1,500 of 20,000 nodes with 730 GB each fail; 10 seeds | 0.1.0 | `6a104eb` |
|---|---|---|
| The busiest link's [bound](../../docs/design/replication.md#the-limit-on-the-10-minute-promise) | 4.5-15.6 hours | 20-27 minutes |
| Repair after the last failure | over 3 hours | **15-21 minutes** |
| From the first failure, per bound | | 1.14-1.21 |
| Bytes per missing byte | | 1.01-1.02 |

| Repair, bound, bytes per missing byte ([all runs](../decisions/repair-on-slow-links.md)) | Real | Simulated |
|---|---|---|
| `slow-downlinks`, one shared machine | 330 s, 252 s, 1.07 | 250 s, 240 s, 1.00 |
| `section-storm`, 33 machines | 180 s, 116 s, 1.01 | 181 s, 136 s |

`make bench-storm-memory`: a node with 700,000 chunks peaks at 46 MiB.

| Restarts: stored bytes moved; all active after the last start | All nodes | Half |
|---|---|---|
| `mass-restart-2400`: 2,400 processes of 51 MiB on 60 machines, no link limits, over 2 minutes | 0%; 20 s | 0.6%; 20 s |
| `restart-all`, `restart-half`: 225 simulated nodes on uplinks of 1 Mbit/s, over 2 minutes | 0%; 15 s | 0.4%; 11 s |
| The same over an hour | 39%; 2 s | 23%; 2 s |

The simulated `split`, under load and a storm, broke no promise in 20 seeds.
`make test-upgrade` takes 40 processes from 0.1.0: 83% of the copies move, and files stay readable meanwhile.

`larkspur-sim run nights`, seeds 1 to 3: 129 nodes with year one's ratio of bytes to link rate, 30% of them off each night. **The runs
were stopped at hour 11 to 13 of day 5.** No call failed, and the price stayed at its floor. Times are maxima, in minutes.

| Day | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Repair, % of 7 copies | 35-36 | 2.5-3.2 | 0.7-4.4 | | |
| Groups complete after a departure | **44-68** | 3-6 | 3-9 | 3-8 | 3-9 |
| After a return | **35-70** | **19-38** | **28-47** | **12-18** | |
| A returning node is active | 4-5 | 5 | 3-7 | 7-10 | |
| Lowest hourly goodput, % | | | | 88-90 | 90 |

Downlinks bound the misses: on day 1 the busiest needs 44 to 69 minutes. With `--nodes 48` and one seed each, `nights-long` repairs 1.9% a day in
its second week, or 0.3 to 0.9% without a replacement; `nights-most` (90% off) fails 3% of the reads; it and `nights-full` (80% full) refuse some uploads, and recover. On 129 nodes `nights-full` passed at `c42e4b5`, without a failed upload.

| `make sim-storm`, seed 1 at `6a104eb`, without relayed nodes: 1,500 of 20,000 dialable nodes with small stores drop | |
|---|---|
| All 30,000 nodes active or `unreachable`, after the last start | 36 s |
| Exact lookups; queries per cold lookup | 20,000 of 20,000; 6.9 |
| An idle dialable node, mean: peers; outbound connections; dials and bytes sent per second | 337; 13; 0.8 and 2,885 |
| Uploads and reads; failed calls; lost chunks | 42,288 and 63,026; 0; 0 |
| Every chunk on its group, after the last drop | 43 s |
| The simulator, on 8 threads | 39 minutes, 7.9 GiB |

`make routing-campaign` passes. At `3936827`, so do the 10,000 seeds of `make sim-campaign` and the next 10,000. Its seeds 4,000 to 5,999 pass at `8a70205`, a development build of 0.3.0.

## Membership and nodes behind NAT

Simulated, on development builds of 0.3.0: `larkspur-sim run SCENARIO --seed N`. The worst of 64 sections of 30,000 nodes, a third of them
relayed, with 4 to 64 positions capped by their uplinks. 1,500 nodes drop within 10 minutes, under uploads. P3 allows 600 s.

| Scenario | Seeds | Repair after the last failure |
|---|---|---|
| `year-one-nat` | 1, 6 and 8 at `701c7d8`; the other seven at `1dede22` | 110 to 460 s |
| `year-one-nat-dialable`: all 1,500 are dialable | 1 at `1dede22` | 450 s |

`make bench-section`: 470 real nodes in one section. Idle: both releases in turn on each of three machines
(`--settling-s 100 --idle-s 45`). Joins: a 4 TB node and an upload behind 512 NAT entries, one run each.

| | 0.1.0 | 0.2.0 |
|---|---|---|
| An idle node's share of a core (goal: half) | 0.207, 0.212, 0.177% | **0.109**, 0.071, **0.103%** |
| Its memory (goal: 32 MiB) | 26.5 MiB | 23.4 MiB |
| Another program's failed connections: dialable; relayed node | | **23; 14%** |
| With `--nat-entries 512` | | none; joins take 145 and 153 s |

`make scenario SCENARIO=speed-100`, one run with `relayed_nodes` on and one off on each of three machines:

| | On | Off |
|---|---|---|
| Upload, in % of the uplink | 91.8, 92.4, 92.2 | 91.9, 90.0, 92.1 |
| A relayed node's stored bytes, in % of a dialable one's | 99 to 102 | |
| Bytes that relays carry, in % of the stored bytes | 0.2 to 0.5 | |

Under faults relays carried more: 1.0% in `crashes`, 4.9% in `slow-nodes-fail` and 0.15% in `overload`. In `mass-join` a relayed joiner held 97% of a dialable one's member copies, or 78% of its bytes with surplus.

## Parity

`build/release/bin/durability_benchmark` simulates 1,000 files of 80 GB on 30,000 nodes, with the production ranking and three seeds.

| Nodes absent at once | Chunks lost | Whole files | Without parity |
|---|---|---|---|
| 20% | 0.001% | 1,000; 1,000; 1,000 | 248; 484; 419 |
| 35% | 0.06% | 1,000; 1,000; 1,000 | 0 |
| 40% | 0.16% | 993; 991; 990 | 0 |
| 45% | 0.37% | 648; 631; 687 | 0 |

Parity and mirrors take a file of 2 GB from 1,910 to 1,951 chunks, or 2.15% more. `archive_benchmark` reads, encrypts and encodes it at
1,932 to 2,094 MiB/s, against 2,348 to 2,718 for 0.1.0, in three alternating runs on 8 quiet cores. So up to 16 Gbit/s, parity costs
goodput only its bytes.

## Playback

`make bench-playback` reads from 60 nodes on shaped links (5 to 500 Mbit/s up, round trips of 30 to
120 ms, BBR, MTU 1,500), and checks every frame or byte. The clip is four MOV files; the sequence is
4.4 MB frames in DNG's container, TIFF. Each figure is a run on a quiet machine with 6 cores, as shares of the
reader's downlink, from the first request to the last byte:

| Reader | Input and link | Clip, % | Sequence, % |
|---|---|---|---|
| ffmpeg on a mount (goal: 85) | 2 GiB, 400 Mbit/s | 88.9, 89.2, 88.0 | 87.9, 88.0, 88.1 |
| | 1 GiB, 400 Mbit/s | 86.5, 85.7, 86.9 | **84.3**, 88.4, **75.0** |
| | 512 MiB, 100 Mbit/s | 88.7, 89.1, 85.5 | 90.5, 90.1, 90.3 |
| rclone by WebDAV | 1 GiB, 400 Mbit/s | 78.2, 87.2, 88.8 | 79 † |
| ffmpeg through the gateway | 1 GiB, 400 Mbit/s | 75 † | 62 † |
| `larkspur get` | 1 GiB, 400 Mbit/s | 86.7, 87.1 † | 87.4, 87.3 † |

† With an earlier transfer path. Both bold runs [lacked CPU](../decisions/first-byte.md#runs).

| The same machine, 5 local nodes | 10 files | 100,000 files of 2 kB | one file of 1 GiB |
|---|---|---|---|
| `PROPFIND` / listing, s | 0.04 / 0.02 | 1.5 / 1.2 | |
| ZIP archive, s | 0.03 | 7.5 | 4.8 |
| `ls -l` / `diff -r` on a mount, s | 0.01 / 0.01 | 2.7 / 31 | 0.01 / 3.9 |
| Peak memory of the mount, MiB | 18 | 171 | 316 |

## The ledger

In `make bench-ledger`, one ledger process takes batches of 128 chunks with five
quotes each, at random times from 100 unevenly busy payers. Latency counts from the time a batch was due, and every
proof is verified. No node runs, so the census and the ranking of signers are not included. Each row is from one
virtual machine that ran nothing else; its host may cache the disk.

| Stored payments | Machine | Payments/s | p50, ms | p99, ms (goal: 250) |
|---|---|---|---|---|
| 2 million, SQLite | 8 cores | 6,300 | 53, 60, 54 | 184, 137, 144 |
| the same with 0.1.0, alternately | 8 cores | 6,300 | 60, 55, 60 | 151, 142, 176 |
| 100 million, SQLite, 5.2 GB | 4 cores, 512 MiB with the page cache | 630; 1,260 | 66; 64 | 152; 150 |
| 20 million, PostgreSQL with a synchronous standby, before 0.1.0 | 32 cores | 6,300 | 60 | 180 |

The tenfold peak of uploads is 630 payments a second. At 6,300 the load generator did not fit in those 512 MiB. A payment
takes 52 bytes on SQLite and 158 on PostgreSQL, so year one's 2 billion need 104 or 320 GB on an NVMe disk. That size was not measured.

| Operation | Measured | Extrapolated to year one |
|---|---|---|
| closing an epoch for 30,000 nodes, with 100 million payments | 0.5 s | the same |
| `status` | 0.07 s | the same |
| `check`; `backup` | 27 s; 46 s | 45 minutes; 77 minutes |
| `at-risk` for 500,000 missing chunks on 8 nodes | 3.7 s | **4 hours** for all chunks; 2 minutes for the ranges that a storm affects |
| `deposit --csv` with 3,000 rows: SQLite; PostgreSQL | 0.4 to 0.5 s; 1.2 to 1.6 s | the same |

The second and third rows are one run with 20 million payments (1.05 GB) in 192 MiB on 4 cores. The last two are from a busy
32-core machine.

With a census of 30,000 modelled nodes at depth 6, ranking the signers takes a core 110 to 150 µs per payment, and planning
its confirmation 49 to 63 µs (four runs): a quarter of a core at 1,260 payments a second. On virtual time, with 400 ms per
request and one node in 32 timing out, the ledger confirms 2,100 payments a second; the handshakes' CPU time is not included.
With 1.08 GB of books in 96 MiB, the database takes 3 µs per confirmation, and 0.8, 0.6 and 0.7 ms per audit sample.

**Suspensions** (`make suspension-campaign`: 30 simulated days, 13 nodes, three seeds). A node that stores nothing, an always
busy one and one that cannot prove its standby copies were suspended in hours 51 to 63. They earned 0, 0 and 5% of what an
honest node did. Honest nodes, three of them off nightly, failed at most 3 audits each.
A node on 5/30 Mbit/s with 250 ms per read and 1 s per sync, which catches up on 530 chunks under 16 readers after each
night, passed all its audits in 10 simulated days, and earned 56 to 58% of what a node without nights off did.
