# Review of the design before release 0.2.0

Release 0.1.0 fell short of libtorrent, LevelDB, TigerBeetle, FoundationDB and Scylla in seven habits, and 0.2.0 set a goal for each. This review, by a
model that wrote none of the reviewed code, counts what became of them at `eff3cf2`. It also read every change to `src/` from `7096fca` to `6a5b2f0`, tests aside.

Counts are of C++ in `src/` without tests and fixtures. A named duration is a `constexpr Duration` or `Backoff`; that rule gives the known 181 for 0.1.0.
Duplicates were found by search and reading, so their counts are lower bounds.

## The goals

| Habit | 0.1.0 | Now | Verdict |
|---|---|---|---|
| Small files, enforced dependencies | 548 files, 41,600 lines; median 56; 6 over 300 | 867 files, 67,700 lines; median 58; 9 over 300; the longest, `dht/lookup.cpp`, has 371 | kept |
| Production code under a simulator | no coverage probes; five network harnesses | 37 probes; `Cluster` and `RouterNetwork`; no `TestNode` | met |
| Logic without I/O, states as variants | flags in four places | `FailureDetector`, `Dialability` and `ChunkUpload` are variants; `CatchUp` and `NeedQueue` do no I/O | met for those four; `SelfCheck`, `Lookup` and `BandController` still decide by flags beside their I/O |
| Half as many durations, in one header per module | 181; 3 assertions | 148, of which 64 are in such a header; 18 assertions | **missed** |
| One mechanism per idea | see below | see below | met for latency only |
| One owner per question | five answers to "must this node hold it?" | `SlotRanking` for repair and retention; attestations and forwards rank the live table | nearly: the two can differ while the view lags |
| The tree shows the architecture | 25 directories, five for tests | 22, none for tests; system headers outside `platform/` only in tests | met |
| Comments give the rule, then the reason | many reasons alone | headers do; many comments in functions still give only the reason | partly; not counted |

The names vote, doubtful, founder, horizon and survey are gone. `books` remains on 275 lines in 70 files, wire messages included.

| Named durations | 0.1.0 | Now | In the module's header | Files that define some |
|---|---|---|---|---|
| `dht`, `membership` | 86 | 45 | 44 | 3 |
| `placement`, `replication`, `retention` | 54 | 48 | 13 | 18 |
| `client` | 41 | 55 | 7 | 18 |

Routing met the goal. The client went the other way, and the upload path has no header of timers. These modules also have 40 unnamed durations, against 27.

| Idea | 0.1.0 | Shared now | Still beside it |
|---|---|---|---|
| Latency average | 11 | `RttEstimator` | none |
| Memory of a peer's failures | 10 | `PeerHealth` | `SeedList::Contact`, `PacedTransport::stalled_peers_`, the three extra fields of `SourceTracker::Source`, the penalty sample of `PeerSelector` |
| Backoff | 10 | `Backoff` | `DialPacer`, the poll of `postgresql_driver.cpp` |
| Hedging | 5 | `run_hedged` | `Lookup`, `ChunkReader::Fetch`, `Delivery`, `RangeTransfer`; each combines partial results, which `run_hedged` cannot |
| Error classifier | 7 | `classify_error` | `get_dial_outcome`, `is_temporary`, and five local predicates |
| Pause detector | 4 | `LocalHealth` | `FailureDetector::finish_probe`, `Admission::dial_candidate`, the client's `RunningClock` |

Two duplicates are new. Dials are limited by the transport's budget, three token buckets, a window and two `DialPacer`s, and about ten files each set
their own threshold on that budget, with no asserted order. Overload has six predicates: `is_delayed`, `is_overloaded`, `is_overload_widespread`,
`is_near_overload`, `suspects_overload` and `is_congested`. One dial scheduler with priorities, and one load level, would be the most useful next step.

## Faults

Two were shown by a failing test and fixed:

- A joiner [activated with 26 of its 400 chunks](../decisions/catch-up.md#an-outage-during-a-catch-up) after an outage.
- Each new listing of a missing chunk restarted its 30 s wait for a forward, so uploads that kept changing its slot could postpone its repair without limit.
  The test covers the queue, not a whole network.

The reading found no double payment, wrong bytes or dangling reference. These remain, and none has been reproduced:

| Where | Risk |
|---|---|
| `LocalHealth::record_peer_condition` | It counts messages, not peers, and also those of nodes that are not admitted. So 17 pings of one registered node make overload "widespread", which excuses stalled peers for 3 minutes and turns off hedging between relays. |
| `BandController::advance_catch_up` | A joiner in the minority of a partition keeps a complete view. After the partition heals it does not await the returning peers, and gets the chunks that only they hold by ordinary repair, while active. |
| `Monitor::start_due_probes` | Reports of two relays evict without a probe, the one exception to eviction by a node's own failed dial. |
| `Forwarder::forward_chunk` | A delegated copy is never abandoned, and leaves the window once overdue. A holder that asks for copies and reads them slowly can hold the pool's common part, on which four classes depend entirely. |
| `CoordinatorPool::list_transfer_choices` | A claimed sending rate has no upper bound, and a huge one cancels the cost of the node's running requests. |
| `PayloadPool::wait_for_preemption` | A preempted upload loses its blocks. Several clients that need over 10 s per chunk can preempt each other at a full coordinator. |
| `SubnetCheck::confirm_subnet` | Anyone may call it, and its record is dialled without the delay of hearsay. The pace of admissions still bounds the dials. |
